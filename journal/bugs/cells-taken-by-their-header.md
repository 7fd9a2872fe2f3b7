# Lists: a mask under "Subnet", a row that starts with #N/A, and a site column

Three files were misread in silence, and one family was refused. All four are fixed, with tests in `listfile/header_test.go` that fail without the fixes.

| file | was | cause | now |
| --- | --- | --- | --- |
| `Network,Subnet,AS` over `198.51.100.0,255.255.255.0,64501` | 255.255.255.0/32 | "Subnet" is a plainer name for a prefix than "Network", and a mask looks like an address. | A prefix column that holds a mask or a length, beside a bare address, is the length. A bare mask is never a network. |
| `#N/A,198.51.100.0/24,10` | a comment | Failed formulas were looked for only after the first cell. | Refused in any column, quoted or not, in several languages. |
| `site,prefix,weight` | one site's weight held for all | Unknown columns are passed over. | Refused, until weights for each site exist. A `site` column with no weights is still a note. |
| `network_start_ip`, `ip_range_end`, `startIpNum` | refused | One word was allowed on each side of "start". | Any run of such words. |

- Reading the `#N/A` row as an entry would suit this file, where the cell is a customer's name. But the same cell in a list that starts with the prefix is a lost target, and a refusal serves both.
- The message for a first cell like `#101` said to quote it, and the quoted row was then dropped as a comment. It is refused too, with advice that works.
- Refusing every `site` column broke a test's list of `prefix,site`, which gives no weights and so loses nothing.
