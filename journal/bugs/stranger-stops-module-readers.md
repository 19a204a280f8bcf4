# A stranger's process stopped or exhausted the readers of another module

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The feed of a module timed out beside another module's backlog. | The process had a controller, so only its replay showed its module. | A unit notes the last spawn or upgrade in each backlog. Without one, the loaded state names the module. | `feed_of_a_module_replays_a_backlog_only_if_it_has_an_upgrade` |
| So did its list of processes. | The committee names a module only after the backlog. | After 1 s the client also searches the log, which rules the process out unless an entry names the module. | `list_of_a_module_does_not_wait_for_the_backlog_of_another` |
| Results of 10 KB took a decoded feed above 4 GiB. | A whole page was decoded at once, and an empty event can have 1,024 values. | The command decodes one row at a time, and Python emits a page in parts of 65,536 values. | `test_decoded_page_is_emitted_in_parts` |

**Limit.** A module's feed has the slots of strangers' processes of that module, so their backlogs still delay it. Add the owner to the filter.
