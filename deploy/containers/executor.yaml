# One executor in Kubernetes. docs/operating/containers.md is the guide, and sets the three variables.
# Each executor has its own StatefulSet, so that a pod mounts no other executor's identity.

apiVersion: v1
kind: Service
metadata:
  name: quorate-${NAME}
spec:
  # A peer accepts datagrams only from the address that the name resolves to, and a start needs its peers.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: quorate, app.kubernetes.io/instance: "${NAME}" }
  ports:
    - { name: api, port: 7400 }
    - { name: peer, port: 7401, protocol: UDP }
    - { name: catch-up, port: 7402 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quorate-${NAME}
spec:
  serviceName: quorate-${NAME}
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: quorate, app.kubernetes.io/instance: "${NAME}" }
  template:
    metadata:
      labels: { app.kubernetes.io/name: quorate, app.kubernetes.io/instance: "${NAME}" }
    spec:
      automountServiceAccountToken: false
      # Otherwise, a service's name could set a QUORATE_ variable.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 10
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: quorate }
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: executor
          image: ${IMAGE}
          args: [executor, --config=/etc/quorate/executor.toml, "--first-start-before=${FIRST_START_BEFORE}"]
          resources:
            # Set no CPU limit: a throttled executor stalls for longer than a vote takes.
            requests: { cpu: "8", memory: 8Gi }
            limits: { memory: 8Gi }
          # There is no liveness probe, because a restart cannot end a wait for the peers or the ledger.
          # An eviction can empty a local disk, so a pod is ready only once its own and a quorum of the others are intact.
          readinessProbe:
            httpGet: { path: "/readyz?intact=true", port: 7400, scheme: HTTPS }
            periodSeconds: 1
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: configuration, mountPath: /etc/quorate, readOnly: true }
            - { name: data, mountPath: /var/lib/quorate }
      volumes:
        - name: configuration
          # 288 is the mode 440.
          secret: { secretName: "quorate-${NAME}", defaultMode: 288 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quorate
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: quorate }
