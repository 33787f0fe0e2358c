# Names from an old disk

An attempt at `an-old-disk-lists-a-lifted-tag-as-confirmed`, which was left out. Its patch is in that bug's folder.

It lists the names in an old note as not confirmed until their holders tag again, and notes that through restarts. The names stay, since the disk looks the same whether a crew has left or another has joined it.

The bug's script passed, but the patch's own field test failed: after the start on the old note, `tags` never had a second, confirmed row. Whether the test or the change is at fault was not traced.
