# Names and weights were cut in the wrong place

**Found by** a tester (a model): the first on real processes, the others by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| Tab-separated names gave the router `York` or `et-0/0/1`. | That list has no layout, so a tab was any white space, and empty cells vanished. | Rows are cut as their header is. Tabs that only line up columns are told by the count of cells, and a row that fits neither way is refused. |
| A row that started with `########` was dropped, among spaces or under a header in a comment. | The check knew only separators and plain headers. | It asks the header where the address stands. |
| `1,500` under `prefix,weight,site` was weight 1 at site `500`. | The count of cells fitted. | It is refused as ambiguous. |

**Tests.** `TestNamesAreReadAsInventoriesSaveThem`, `TestNoWeightOrLengthIsPassedOver`, `TestWhatIsNoSiteIsRefused`.

**Cost.** A site named by three digits needs quotes if it follows a weight under 1000.
