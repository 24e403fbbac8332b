# Three secured nodes in the namespace `kore`. See docs/containers.md.
# Untested on Kubernetes: a test runs each pod's arguments as a plain process, and calls its probes.
# Run `kore cluster init` once, by hand, and `kore cluster replace` for a pod that gets a new volume.
# No job does that here, because it would also run when volumes are only late.
apiVersion: v1
kind: Service
metadata:
  name: kore
spec:
  # Nodes must reach each other directly, and before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: kore }
  ports:
    - { name: native, port: 7420 }
    - { name: kafka, port: 9092 }
    - { name: https, port: 7480 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kore
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: kore }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kore
spec:
  serviceName: kore
  replicas: 3
  # A first start needs every seed, so no pod may wait for another to be ready.
  podManagementPolicy: Parallel
  # A rolling update would not wait for a pod that is down. Evict the pods, so that the budget applies.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: kore }
  template:
    metadata:
      labels: { app: kore }
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: kore }
      # A cluster with no zones must still schedule them. `kore cluster status` says if a zone has too many.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: kore }
      containers:
        - name: kore
          image: kore
          args:
            - serve
            - --listen=0.0.0.0:7420
            - --advertise=$(POD_NAME).kore.kore.svc:7420
            - --seeds=kore-0.kore.kore.svc:7420,kore-1.kore.kore.svc:7420,kore-2.kore.kore.svc:7420
            - --rack=$(ZONE)
            - --data-dir=/var/lib/kore/data
            - --certs=/etc/kore/certs
            - --open-probes
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Kubernetes copies the machine's label to the pod from 1.35 on. Without it, the node has no rack.
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          ports:
            - { name: native, containerPort: 7420 }
            - { name: kafka, containerPort: 9092 }
            - { name: https, containerPort: 7480 }
          # Tables live in memory, and a node takes its limit from its cgroup.
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          startupProbe:
            httpGet: { scheme: HTTPS, port: 7480, path: /livez }
            periodSeconds: 5
            timeoutSeconds: 12
            failureThreshold: 120
          livenessProbe:
            httpGet: { scheme: HTTPS, port: 7480, path: /livez }
            periodSeconds: 15
            timeoutSeconds: 12
            failureThreshold: 4
          # A pod is ready only when the next may stop. The Service lists it either way.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 7480, path: /readyz/strict }
            periodSeconds: 5
            timeoutSeconds: 3
          volumeMounts:
            - { name: data, mountPath: /var/lib/kore }
            # A pod sees only its own key, so that its removal can revoke that.
            # Each file has its own mount, because the kubelet empties a mounted directory when any secret changes.
            - { name: certs, mountPath: /etc/kore/certs/ca.crt, subPathExpr: $(POD_NAME)/ca.crt, readOnly: true }
            - { name: certs, mountPath: /etc/kore/certs/node.crt, subPathExpr: $(POD_NAME)/node.crt, readOnly: true }
            - { name: certs, mountPath: /etc/kore/certs/node.key, subPathExpr: $(POD_NAME)/node.key, readOnly: true }
            - { name: certs, mountPath: /etc/kore/certs/root.hash, subPathExpr: $(POD_NAME)/root.hash, readOnly: true }
      volumes:
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: kore-0
                  optional: true
                  items:
                    - { key: ca.crt, path: kore-0/ca.crt }
                    - { key: node.crt, path: kore-0/node.crt }
                    - { key: node.key, path: kore-0/node.key }
                    - { key: root.hash, path: kore-0/root.hash }
              - secret:
                  name: kore-1
                  optional: true
                  items:
                    - { key: ca.crt, path: kore-1/ca.crt }
                    - { key: node.crt, path: kore-1/node.crt }
                    - { key: node.key, path: kore-1/node.key }
                    - { key: root.hash, path: kore-1/root.hash }
              - secret:
                  name: kore-2
                  optional: true
                  items:
                    - { key: ca.crt, path: kore-2/ca.crt }
                    - { key: node.crt, path: kore-2/node.crt }
                    - { key: node.key, path: kore-2/node.key }
                    - { key: root.hash, path: kore-2/root.hash }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
