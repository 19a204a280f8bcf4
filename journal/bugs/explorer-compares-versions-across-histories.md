# The explorer did not warn of a file whose registry records a restore had lost

**Found by** a model tester of the clients.

**How it showed.** An assignment of a slot that was bound again after a restore was valid without a warning, if a module had been uploaded after the backup.

**Cause.** The page compared the file's registry version with that of the recovery. After lost records, the recovery takes a version that the file has too. `listConvictions` likewise ignored a known conviction whose version the file's history had used for another record.

**Fix.** The page compares recovery epochs. A known conviction whose proof the file's registry lacks counts as later than that registry.

**Tests.** "a file is of an ended history although its registry is as long as the current one" in the explorer, and "a known conviction applies to a file whose history has another record at its version".

**Cost.** A reader that still holds a conviction which a restore has lost applies it to files of the new history too.
