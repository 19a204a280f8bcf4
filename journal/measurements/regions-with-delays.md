# The promises across three regions, with the delays on

## Question

The recorded check on [separate machines](separate-machines.md#the-promises) passed only after the delays between its regions were removed, and its backup never finished under load.
Does it pass with the delays on, with power loss, a backup and a restore? One machine cannot drop the unsynced writes of every file. Eleven storage machines are the fewest with fragments, validators and a spare in three regions.
