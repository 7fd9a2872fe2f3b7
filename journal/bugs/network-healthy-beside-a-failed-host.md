# The network read `healthy` while a host had an open verdict

- **Found by** a reader (a model) who compared the documents. `healthy` needs no open verdict on what was asked, but a read with no filter left out single hosts. A caveat was added at first, which only weakened the promise.
- **Cause.** A large fleet always has dead hosts, and `faulty` for ever would say nothing. So they were left out altogether.
- **Fix.** Such a verdict makes the network `partial`, as a prefix with no reply does for a site. The page's headline is amber, and counts the hosts.
- **Test:** `TestTheNetworkIsNotHealthyWhileAHostHasAnOpenVerdict`.
- **Cost.** A large fleet's front page is seldom green. A program that waits for the whole network to be `healthy` must ask about its own traffic, or take `partial` too. Alerts do not change.
