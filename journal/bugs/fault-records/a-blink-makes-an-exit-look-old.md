# A blink made an exit look old

**Found by** the model's walks `recloser` 18897 and `two-ties` 2189. Each located a healthy section.

**Cause.** The current out of the section was dated one live spell before the current in.

- In the first, the source went off, on and off between two polls. The exit's indicator was still lit, and showed nothing new. `doubt_blink` had the rule for that, but only behind a driver.
- In the second, a voltage sensor flickered in the last poll of the current, and its counter made a spell of that.

**Fix.** `doubt_blink` holds for any switchgear if the exit was too brief to trip, or if the relay latched a current at the fall. Where only a counter showed the last spell, and the current lasted until the break before it, the doubt covers a current of any length.

**What failed.** Doubting every exit before a blink broke Locate in the regression `a-blink-leaves-no-doubt-of-a-prompt-indicator`.

**Tests.** Both seeds in `in_walks_that_once_broke`, and `a_sensor_that_flickers_in_the_last_poll_of_a_current_gets_no_healthy_section_located`.

**Cost.** After such an exit, a new, nearer fault in a live spell of under 20 ms is a suspect, and not located. On 1,000 seeds each of `sensors` and `all`, as many runs failed as before.
