# The Kubernetes files gave all pods one key

**A removal revoked nothing there, because the remaining members used the same key.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** By reading. The manifests have never run on Kubernetes.
- **Cause:** The StatefulSet mounted one secret in every pod.
- **Fix:** Each pod has a secret, and mounts only its own.
- **Cost:** Kubernetes does not refresh such a mount, so a renewed certificate needs a restart of its pod.
- **Test:** `the_stateful_sets_pods_form_a_secured_cluster_and_pass_their_probes`.
