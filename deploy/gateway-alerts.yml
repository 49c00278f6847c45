# Prometheus rules for a gateway. Load them beside alerts.yml, whose rules for any node hold for a gateway too.
groups:
  - name: relay-gateway
    rules:
      - alert: RelayGatewayStuck
        expr: time() - (relay_gateway_open_since_seconds > 0) > 120
        labels: {severity: page}
        annotations: {summary: "A payment at {{ $labels.job }} has not ended in two minutes, or its hub has not taken the outcome. The gateway's status names it."}
      - alert: RelayGatewayHubFailing
        expr: rate(relay_gateway_hub_requests_total{result="failed"}[2m]) > 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "The hub does not take the messages of {{ $labels.job }}. The gateway's status has the last error."}
      - alert: RelayGatewayUnreadable
        expr: increase(relay_gateway_unreadable_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} cannot read some of its hub's messages."}
      - alert: RelayGatewayStatementOwed
        expr: relay_gateway_statements_owed > 0
        for: 2h
        labels: {severity: ticket}
        annotations: {summary: "The hub has not taken a day's statement from {{ $labels.job }}."}
      - alert: RelayGatewayCertificateExpiring
        expr: relay_gateway_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.job }}, or its hub's, runs out within two weeks. Then no message passes."}
