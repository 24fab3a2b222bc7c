apiVersion: v1
kind: ServiceAccount
metadata: { name: scheduler }
---
# Gives each pod a name of its own. Callers try them all, and find the active one themselves.
apiVersion: v1
kind: Service
metadata: { name: scheduler }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/component: scheduler }
  ports:
    - { name: https, port: 7410 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: scheduler }
spec:
  minAvailable: 1
  selector:
    matchLabels: { app.kubernetes.io/component: scheduler }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: scheduler }
spec:
  serviceName: scheduler
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/component: scheduler }
  template:
    metadata:
      labels: { app.kubernetes.io/component: scheduler }
    spec:
      serviceAccountName: scheduler
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/component: scheduler }
      containers:
        - name: scheduler
          image: rebundle
          args: [scheduler, --config, /etc/rebundle/settings/scheduler.toml, --listen, "0.0.0.0:7410"]
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - { name: REBUNDLE_ADVERTISE, value: "https://$(POD).scheduler.$(NAMESPACE).svc:7410" }
            - { name: REBUNDLE_TLS__CERTIFICATE, value: /etc/rebundle/tls/tls.crt }
            - { name: REBUNDLE_TLS__KEY, value: /etc/rebundle/tls/tls.key }
            - { name: REBUNDLE_TLS__CA_CERTIFICATE, value: /etc/rebundle/tls/ca.crt }
            - { name: REBUNDLE_NOTES_DIR, value: /var/lib/rebundle-notes }
            - { name: REBUNDLE_LOG__FORMAT, value: json }
          ports:
            - { name: https, containerPort: 7410 }
          # A standby never passes /ready, so a rollout would wait for it for ever.
          readinessProbe:
            httpGet: { path: /fit, port: https, scheme: HTTPS }
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { path: /health, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: { cpu: 4, memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: settings, mountPath: /etc/rebundle/settings, readOnly: true }
            - { name: tls, mountPath: /etc/rebundle/tls, readOnly: true }
            - { name: scratch, mountPath: /var/cache/rebundle }
            - { name: notes, mountPath: /var/lib/rebundle-notes }
      volumes:
        - { name: settings, secret: { secretName: scheduler } }
        - { name: tls, secret: { secretName: tls } }
        - { name: scratch, emptyDir: {} }
  volumeClaimTemplates:
    - metadata: { name: notes }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
