# A collection stopped a JavaScript process for good

An independent model tester replaced each of 600,000 orders once. Every later message ran out of fuel, a refund's too. Replaced objects add no growth, so none was promoted, and one collection scanned them all.

A collection's work is now a share of the fuel limit: [the decision](../decisions/javascript-collector.md). Tests: `collector::collection_takes_a_small_share_of_any_fuel_limit` and `large_array_or_large_garbage_behind_a_cycle_stops_no_later_message`.
