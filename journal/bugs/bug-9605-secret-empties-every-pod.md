# Bug 9605: changing one secret turned root off in every pod

**Each file has its own mount, and a directory that is wholly away says nothing about root.**

**Found by** an independent test of other systems' faults in the field.

**How it showed.** After one pod's secret was renewed, every pod's directory of certificates was empty.

**Cause.** The manifest mounted a directory of a projected volume, which the kubelet deletes at any change.

**Fix.** The manifest mounts the four files. A node keeps root's hash while its certificate is missing too. No kubelet has run this.

**Test.** `root_stays_on_while_the_whole_directory_is_away`, and the test of the manifest.
