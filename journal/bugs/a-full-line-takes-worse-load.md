# A nearly full line takes load with a worse power factor (not fixed)

**Found by** a random model, whose transformer went from 98% to 100.5% in OpenDSS. With its own load switched off first, a trunk reaches 110%.

**Cause.** A rating is in kW, and is never below the normal flow. Where the worst power factor would need it lower, it holds only for the normal load.

No fix was tried, for lack of time. `known-issues/import/a-full-line-takes-worse-load` shows the bug.
