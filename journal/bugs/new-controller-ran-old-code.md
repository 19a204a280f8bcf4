# A new controller's upgrade let paused messages run the old code

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
After `set-controller` in a pause, the controlling process's upgrade waited behind another process's message.

**Cause.** The queue did not know its senders, so a change of controller marked all messages as the new controller's.

**Fix.** The queue lists its latest 1,024 senders with the ends of their messages.

**Cost.** Up to 49 kB in the state root while messages wait. With a full list, an unlisted new controller waits as if it had sent the earliest messages.

**Tests.** `control_action_in_a_pause_waits_only_behind_the_messages_of_its_sender`, `new_controller_keeps_its_order_behind_more_senders_than_the_queue_lists`.
