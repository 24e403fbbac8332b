# Bug 9615: the container image could not use S3

**The image installs `ca-certificates`.**

**Found by** an independent test of other systems' faults in the field.

**How it showed.** With the system's authorities hidden, a backup failed and a node with a tier did not start.

**Cause.** The base image has none, and the HTTP client needs some even for `http://`.

**Fix.** The image installs them.

**Test.** None in the repository, since no container engine runs in CI.
