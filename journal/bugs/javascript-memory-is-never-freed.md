# A JavaScript process without live data ran out of memory

An independent model tester found three ways. The runtime kept each field's initial value, and with it a whole linked queue. The collector's threshold never fell after a large temporary batch. Each type of `schema` was leaked.

Only code is now kept, the threshold follows the heap and the memory limit, and a type that a handler defines is freed with its object. Test: `collector::process_without_live_data_does_not_run_out_of_memory`.
