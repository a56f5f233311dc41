# TO3: nobody is paged when every node is down

Found by a tester of 0.4.0.

**Promise.** The example rules page when vehicles are affected, and for a region with no leader after 30 s.

**How it showed.** Prometheus scrapes three nodes with the packaged rules, and all three are killed. The only alerts, pending or firing, are
three `HarborlineNodeDown` tickets, in 2 runs of 2.

**Control.** With one node spared, a page is pending within 10 s.

**Cause.** `HarborlineRegionUnserved` in packaging/prometheus/alerts.yml compares `sum(harborline_regions_led)` with `max(harborline_regions)`.
With no node to scrape both are empty, and so is the comparison. Every other page also needs a node's own metrics.

**Fix.** The rule also fires when the metric is absent.

**Test.** `tests/live/test_alerts.py`.
