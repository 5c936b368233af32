# A node that returned after its peers were replaced served nothing

**Found by** an independent model-run test of the operator's tools. Every HTTP request got 503, and the controller counted the node as down.

**Cause.** The node learns of new nodes from a peer without raising its map's version. Its own client took a registry only from a higher version, which only that client's reports could bring.

**Fix.** The client also takes unknown nodes from a page of the same version, and the controller's voters from any page.

**Elsewhere.** Neither merge took changed addresses. A node now takes them from a newer registry, and a client if the old address is unreachable. The tests are `take_changed_address_only_from_newer_registry` and `take_changed_address_from_page_of_same_version_only_if_old_one_is_unreachable`.

**Cost.** None.

**Tests.** `adopt_voters_of_controller_from_page_that_is_not_newer`, which fails without the fix. The original case passes on real processes. In one earlier run its decommission of two nodes, with the third down, failed; that is unexplained.
