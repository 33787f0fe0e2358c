# A join in the dark meets an older close, and the model calls Holds broken

**Open, and not traced.** One of 5,000 walks on one grid shows it:

```sh
larkspur-model walk --grid one-tie --seed 2740 --seeds 1 --without fault,blind,flag_reset
```

An operator's close of A1 is travelling towards a dark section. The breaker BB then opens and is held. Another operator's close of the tie T joins BB's dark line to A1's section. When A1 lands, it energizes both.

The checker lays that at A1's order, which is older than the hold. T's order is newer, and a newer order may feed held line. But a close between two dark sections ends no other switch's hold.
So either T must wait for a close that is on its way, or the checker must date that line by T's order. Until that is settled it counts as a wrong move, and `known-issues/expected.txt` lists it.
