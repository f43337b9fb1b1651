# A dead cluster pages nobody if Prometheus also watches a healthy one

- State: fixed
- Harm: late penalty
- Found by: a review
- Test: `a healthy cluster hides neither a dead one nor one whose targets are gone` in `deploy/alerts.test.yml`

**How it showed.** With two clusters scraped, one was killed. After 75 s only five tickets were pending, and no page.

**Cause.** The rules added up the replicas of all clusters.

**Fix.** Every rule goes by the label `cluster`. A cluster whose targets have gone pages for an hour too.
