# Where a whole storm's time goes

## The question for many machines

On one machine of 32 cores, all nine storms of 0.7.0 on 12,000 processes were void, since controllers waited for a core. On ten hosts of 8 cores they waited up to 506 ms, which is void too.
So no valid run at full size says where the time goes. With enough machines, how much of a restoration is the computers' time, and how much is waiting?
