# After an accepted loss, a minority of the disks had a lane's only state

**Found by** a model's reading, and shown in the simulator.

**How it showed.** A tier of 11 with three validators accepted the loss of one segment. When the validators and the two standbys then lost their disks, the lane stopped, although six nodes had all its other blocks.

**Cause.** Any other node rebuilds the admission state by a replay, and no replay crosses lost blocks.

**Fix.** Every node with an accepted loss in a lane does a standby's work for it, and fetches its first snapshot at once. So each keeps that lane's index too.

**Limit.** If that first fetch finds no source, the next one follows the usual interval of a standby, or a restart.

**Test.** `lane_with_an_accepted_loss_outlasts_the_disks_of_its_validators_and_standbys`.
