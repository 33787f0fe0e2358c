# A tie that was stopped alone leaves its section busy

**Found by** a tester of stops. Only a tie had taken a stop of all automation, and its breaker was dead. The line that it could feed stayed `busy` for good.

**Cause.** The search read a feeder's setting only from the switches that normally feed its sections. None of those had the stop.

**Fix.** A record says on which side a stop has yet to reach the breaker. That stops the route through the switch, and names that breaker.

**Wrong guess.** That only the choice of breaker was wrong. The route was never found to be stopped.

**Test.** The regression of this name, which failed on 20 of 20 network seeds and now on none. **Cost.** One byte in a record that has an account.
