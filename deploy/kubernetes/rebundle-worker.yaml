apiVersion: v1
kind: ServiceAccount
metadata: { name: worker }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: worker }
spec:
  # It has no `replicas`, so that applying it again keeps what you or an autoscaler have set.
  selector:
    matchLabels: { app.kubernetes.io/component: worker }
  template:
    metadata:
      labels: { app.kubernetes.io/component: worker }
    spec:
      serviceAccountName: worker
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      # A drain takes up to 8 s.
      terminationGracePeriodSeconds: 30
      containers:
        - name: worker
          image: rebundle
          args: [worker, --config, /etc/rebundle/settings/worker.toml, --listen, "0.0.0.0:7430"]
          env:
            - { name: REBUNDLE_TLS__CA_CERTIFICATE, value: /etc/rebundle/tls/ca.crt }
            - { name: REBUNDLE_LOG__FORMAT, value: json }
            # An `emptyDir` shows the room of the whole node.
            - { name: REBUNDLE_WORKER__CACHE_SIZE, value: 32GiB }
          ports:
            - { name: metrics, containerPort: 7430 }
          readinessProbe:
            httpGet: { path: /ready, port: metrics }
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { path: /health, port: metrics }
            timeoutSeconds: 5
            failureThreshold: 6
          # The worker counts its slots from these limits: here 8.
          resources:
            limits: { cpu: 8, memory: 8Gi }
            # For spills and the cache. Without a request, a node that runs short of disk evicts this pod first.
            requests: { ephemeral-storage: 64Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: settings, mountPath: /etc/rebundle/settings, readOnly: true }
            - { name: tls, mountPath: /etc/rebundle/tls, readOnly: true }
            - { name: scratch, mountPath: /var/cache/rebundle }
      volumes:
        - { name: settings, secret: { secretName: worker } }
        - name: tls
          secret:
            secretName: tls
            # Workers run analysts' functions, so they do not get the key.
            items: [{ key: ca.crt, path: ca.crt }]
        - { name: scratch, emptyDir: {} }
