# Ten runs with a false or missing reason

**Found by** CI's swarms. Each seed was shrunk and traced, and they had ten causes.

| run | cause | outcome |
| --- | --- | --- |
| `driver-switchgear` 161 | [A setting that is not yet known](../reasons/a-setting-that-is-not-yet-known-is-told-as-off.md) | Fixed |
| `driver-switchgear` 164 | [A member that is out of step](../reasons/a-member-out-of-step-hides-no-fault.md) | Fixed |
| `driver-sensors` 422 | [A dead breaker on the source](../reasons/a-dead-breaker-hides-a-larger-shortfall.md) | Fixed |
| `driver-solar` 213 | [A source lost in a dead time](../reasons/a-source-lost-in-a-dead-time-puts-the-word-off.md) | Fixed |
| `solar` 942 | [A tie that is handing over](../return-to-normal/a-normalize-is-refused-while-a-tie-lets-go.md) | Fixed |
| `all` 13268 | The bound on losses | Known already |
| `driver-sensors` 515 | A suspect that outlasts its fault | Known already |
| `ordinary-all` 250 | A hold that binds a side which it never fed | Known already |
| `all` 15981 | A frozen switch bars line that has been fed since | A new known issue |
| `stalling-all` 111 | By reading, a hold's age ends at 255 ms in the port | A new known issue |

The last two were left because either fix would let a close pass that the interlock now stops.
