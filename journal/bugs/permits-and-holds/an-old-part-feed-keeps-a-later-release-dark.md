# An old part feed kept a later release dark

**Found by** a tester of the newest fixes. Part of a held feeder was fed, and the feeder put back to normal. In a later job the breaker reclosed once, and a released spur stayed dark.

**Cause.** [An earlier fix](a-second-outage-forgets-that-held-line-was-part-fed.md) has an open switch remember a part feed until it closes. A normally open tie may not close for years.

**Fix.** A normally open tie that stood outside the outage forgets that word when a new hold darkens that side. A switch inside the line keeps it as before.

**Test.** The regression `an-old-part-feed-keeps-a-later-release-dark` failed on 19 seeds of 20 before, and on none now.

**Cost.** By reading, a spur that stays open across two holds can miss a part feed in the first, if it was not told then and only a tie still remembered. That was so before the earlier fix too.

**Left.** The word still has no date. Until the next hold, it can leave a spur to an operator where there is generation, if a fault takes two shots just after the spur's `open`.
