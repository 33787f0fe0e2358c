# A line was rated by its first conductor alone

**Found by** a tester of the control room. An OpenDSS line with two phases of 140 A wire was rated for the 530 A of the first, and the report did not name it.

**Cause.** The import took OpenDSS's `NormAmps`, which is the first wire's.

**Fix.** `wires::weakest_amps` takes the least of the wires that carry a live phase. A `normamps` of the geometry, or one that the line gives after its wires, still takes their place.
A line whose impedance can't be worked out gets that rating too. The CIM reader already took every phase's wire, and the other formats have one rating to a line.

**Wrong guess.** That any `normamps` on the line settles it. OpenDSS overwrites one that comes before `geometry` or `wires`.

**Test.** `a_line_is_rated_for_its_weakest_phase_wire_unless_it_states_a_rating`.

**Cost.** Such lines get lower ratings.
