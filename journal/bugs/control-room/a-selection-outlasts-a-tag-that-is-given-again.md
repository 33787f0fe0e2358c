# A selection outlasted a tag or mode that was given again

**Found by** a tester of the control room. It was left over from [an earlier fix](a-renewed-tag-does-not-lapse-the-consoles-selection.md).

**How it showed.** "Lift the tag" and "Automation on" still offered Operate after another dispatcher had given the same tag or setting. The controller then refused them.

**Cause.** Such an order changed nothing in its controller's status.

**Fix.** The status counts the tags and modes that orders have set in this life, and the console takes a rise for a new protection.

**Test.** "a selection lapses when its tag or mode is given again word for word", in `console.test.js`.

**Cost.** Three bytes in a status, on the operator's wire.
