# A column `site_id` was taken for the site beside one called `site`

- **Found by** a tester (a model). With `prefix,site_id,site,weight` the sites were "12" and "13", so an agent watched nothing.
- **Cause.** `site`, `site_name` and `site_id` ranked alike, and the first column won.
- **Fix.** They rank in that order.
- **Test:** `TestAPrefixHasAWeightAtEachSiteThatServesIt`.
- **Cost.** None. No release reads this column.
