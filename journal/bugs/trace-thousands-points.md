# A trace's `1.200` was read as 1.2

**Found by** an independent model tester, with a German spreadsheet's export: of the bids 950, 1.200 and 2.500, only the first led.

**Cause.** The first separator in a file became its decimal separator. Only a comma between tabs was checked for ambiguity.

**Fix.** One rule for both separators: it is decimal if the delimiter implies that, or if any number of the file cannot be one with thousands, such as `0.125` or `2.5`. Otherwise the file is refused.
Refusing each such number by itself would also refuse files in which another row settles the question.

A second tester found the same bids misread between commas, and `1,200` between semicolons. The delimiter no longer decides if one column has both `950` and `1.200`: a fixed format would write `950.000`, and a general one `1.2`.
