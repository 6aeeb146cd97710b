# Five replicas, named after their pods. Run init.yaml first; see docs/kubernetes.md.
apiVersion: v1
kind: Service
metadata:
  name: seatlog
spec:
  clusterIP: None
  # No replica is ready before it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: seatlog}
  ports:
    - {name: https, port: 7000}
    - {name: grpc, port: 7100}
    - {name: peer-tcp, port: 7200}
    - {name: peer-udp, port: 7200, protocol: UDP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: seatlog
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: seatlog}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: seatlog
spec:
  serviceName: seatlog
  # Must equal the number of members in cluster.toml.
  replicas: 5
  # The default waits until the first pod is ready, which needs a quorum.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app: seatlog}
  template:
    metadata:
      labels: {app: seatlog}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: seatlog}
      # Never add 'seatlog init' here: after a lost volume it would make the replica forget its votes.
      containers:
        - name: seatlog
          image: seatlog
          args:
            - server
            - --config=/etc/seatlog/cluster.toml
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/seatlog/data
            - --listen=$(POD_IP)
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - {name: SEATLOG_MARKER_ROOT, value: /run/seatlog}
          # No liveness probe: a replica without a quorum is healthy, and a failed one exits by itself.
          readinessProbe:
            httpGet: {path: /health/ready, port: 7000, scheme: HTTPS}
            periodSeconds: 2
          # No CPU limit, since throttling pauses the replica. The heap takes half of the memory limit.
          resources:
            requests: {cpu: "4", memory: 12Gi}
            limits: {memory: 12Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/seatlog, readOnly: true}
            - {name: security, mountPath: /etc/seatlog/security, readOnly: true}
            - {name: data, mountPath: /var/lib/seatlog}
            - {name: marker, mountPath: /run/seatlog}
      volumes:
        - name: config
          configMap: {name: seatlog}
        - name: security
          secret: {secretName: seatlog, defaultMode: 0440}
        # Outlives a crashed container, and ends with the pod. A hostPath would stay behind when the pod moves, and
        # could then validate an old copy of the volume.
        - name: marker
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 200Gi}
