# Creates and initializes the volume of the replica POD_NAME. Only for a new cluster; see docs/kubernetes.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-POD_NAME
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: 200Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: init-POD_NAME
  labels: {app: seatlog-init}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {app: seatlog-init}
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      # A volume can stay bound to the node or zone of its first pod.
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: seatlog-init}}}
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: seatlog-init}}}
      containers:
        - name: seatlog
          image: seatlog
          args:
            - init
            - --config=/etc/seatlog/cluster.toml
            - --name=POD_NAME
            - --data-dir=/var/lib/seatlog/data
          env:
            - {name: SEATLOG_MARKER_ROOT, value: /run/seatlog}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/seatlog, readOnly: true}
            - {name: data, mountPath: /var/lib/seatlog}
            - {name: marker, mountPath: /run/seatlog}
      volumes:
        - name: config
          configMap: {name: seatlog}
        - name: data
          persistentVolumeClaim: {claimName: data-POD_NAME}
        - name: marker
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
