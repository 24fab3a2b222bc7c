apiVersion: v1
kind: ServiceAccount
metadata: { name: catalog }
---
# Gives each pod a name of its own. Callers try them all, and find the active one themselves.
apiVersion: v1
kind: Service
metadata: { name: catalog }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/component: catalog }
  ports:
    - { name: https, port: 7420 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: catalog }
spec:
  minAvailable: 1
  selector:
    matchLabels: { app.kubernetes.io/component: catalog }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: catalog }
spec:
  serviceName: catalog
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/component: catalog }
  template:
    metadata:
      labels: { app.kubernetes.io/component: catalog }
    spec:
      serviceAccountName: catalog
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
            matchLabels: { app.kubernetes.io/component: catalog }
      containers:
        - name: catalog
          image: rebundle
          args: [catalog, --config, /etc/rebundle/settings/catalog.toml, --listen, "0.0.0.0:7420"]
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - { name: REBUNDLE_ADVERTISE, value: "https://$(POD).catalog.$(NAMESPACE).svc:7420" }
            - { name: REBUNDLE_TLS__CERTIFICATE, value: /etc/rebundle/tls/tls.crt }
            - { name: REBUNDLE_TLS__KEY, value: /etc/rebundle/tls/tls.key }
            - { name: REBUNDLE_TLS__CA_CERTIFICATE, value: /etc/rebundle/tls/ca.crt }
            - { name: REBUNDLE_NOTES_DIR, value: /var/lib/rebundle-notes }
            - { name: REBUNDLE_LOG__FORMAT, value: json }
          ports:
            - { name: https, containerPort: 7420 }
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
        - { name: settings, secret: { secretName: catalog } }
        - { name: tls, secret: { secretName: tls } }
        - { name: scratch, emptyDir: {} }
  volumeClaimTemplates:
    - metadata: { name: notes }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
