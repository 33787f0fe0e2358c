# A reclose further down forgot a part feed

**Found by** a tester of the newest fixes. An operator fed part of a held line while a controller on it was down, and closed the breaker. A recloser below a held spur then tripped and reclosed, and the controllers fed the spur at its release.

**Cause.** A switch passed a call round only if its last interruption was a loss of supply. The recloser's was now its own trip, so it answered for the line below without asking.

**Fix.** A closed switch whose last interruption was its own trip passes the call on to the side that it fed. That side has had a second outage, so [any part feed that is remembered there](a-second-outage-forgets-that-held-line-was-part-fed.md) counts against the call.

**Test.** The regression `a-reclose-further-down-forgets-a-part-feed` failed on 20 seeds of 20 before, and on none now.

**Cost.** Such a call waits for a silent controller below the recloser, as it would with no trip. A switch there that has stood open since an older part feed can leave the spur to an operator.

**Left.** If the switch further down stays open, by an order or a lockout, the call still stops there. The known issue `a-second-outage-further-down-forgets-a-part-feed` now plays that.
