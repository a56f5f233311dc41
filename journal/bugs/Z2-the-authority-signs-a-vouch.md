# Z2: a revoked operator could vouch on a cut-off node

**How it showed.** One of three nodes is cut off, an operator is revoked, and a liar is flagged and confirmed. She vouches beside the lone node, which then gives the liar 0.9 in unmarked scenes until the cut heals.

[XO1](XO1-a-revoked-operator-vouches.md) undid such a vouch afterwards, and said that no design could stop it beforehand. That was true only while an operator's key was enough.
The undoing itself had two bugs, [AO4](AO4-revoking-an-operator-undoes-her-old-vouch.md) and [HM1](HM1-an-old-revocation-undoes-no-vouch.md), each of which lost every flag.

| option | verdict |
| --- | --- |
| undo it when the cut heals | What 0.5.0 did. Scenes are wrong meanwhile |
| operators' keys that expire | Not built. Safety would rest on the time of day, and she could vouch until then |
| two operators for a vouch | Not built. Most clusters have one, and two may be revoked |
| **the authority signs each vouch** | Chosen |

The signature covers the region, the reason and the operator's key, so it is of no use to another operator. It has no nonce: it is made and sent by one command, in a directory that has the authority's key, and whoever
has that key can sign another.

**What went.** The word in each roster, the objection and its message, the version under which a region last committed, and the epochs in the act that revokes an operator. Their fields are reserved, so stores and cluster files open as they are.

**Cost.** An added operator can no longer restart a stuck region. That already needed the authority's directory whenever a node had to be replaced.

**Tests.** `test_a_cut_off_node_takes_no_vouch_of_a_revoked_operator` in tests/live/test_flag_records.py, which fails on 0.5.0, and `SignedVouch`.
The unit test of the undoing went with it. Its scenario is `test_a_revoked_operator_rolls_no_region_back`.
