# A feed stalled for good at a page that took too long

**Found by** three independent model testers, of the clients, the interfaces and plain use.

**How it showed.** "The page was not built in time" on every attempt, on an idle network: behind 45 s of another module's computation, with eight
states of 24 MiB, with one slot of 36 s, and with many processes that were slow to reload.

**Cause.** A page is a function of the request, so no deadline may shorten it. At the deadline the unit discarded its rows, and a page that
ended after its caller's timeout was lost too. Large states whose slots alternated were also reloaded for each slot.

**Fix.** A page that fails, loses its caller or takes over 3 s leaves its executed slots in a cache, by log hash. Caching pages would not do,
because a retry has another nonce and, on a live lane, another range. A retry is refused while the earlier attempt still runs a slot. After 10 s a page
replays only the state that its next slot needs, so each attempt passes some slots. A large state runs its other slots of the chunk before it is
released. A gateway waits only 3 s for further pages, and then returns those that it has.

**Tests.** In `reads/feed.rs`: `module_feed_advances_past_the_long_computation_of_another_module`, `feed_advances_past_slots_that_take_longer_than_its_timeout`,
`feed_resumes_at_processes_that_are_slow_to_reload` and `large_states_with_alternating_slots_are_not_reloaded_for_each_slot`.

**Cost.** Up to a sixteenth more than the budget for states, for 10 minutes. A caller still times out on such a page, and has to retry.
