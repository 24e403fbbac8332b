apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: kore
resources: [kore.yaml]
images:
  # Name the image that you built from the Containerfile and pushed.
  - name: kore
    newName: kore
    newTag: latest
