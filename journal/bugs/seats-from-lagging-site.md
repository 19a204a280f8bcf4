# A restarted unit took its seats from a lagging site

**Found by** the simulation `unit_gets_no_seat_back_while_the_storage_of_its_site_is_behind`, after other changes had altered its timing. A suspended unit recovered four shards 13 ms after its restart.

**Cause.** Only the first recovery after a start asked another site for the registry's version. A unit that started without a cached registry learned of its site and seats from a lagging replica, and its second recovery asked nobody.

**Fix.** Every recovery asks until one lane of the unit has done so while it knew its site.

**Test.** That simulation, with its seed and limits unchanged.

**Cost.** One round trip to another site, once after a start.
