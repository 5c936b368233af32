# One range of versions and IDs per recovery epoch

## Problem

A recovery skipped constants (2^36, 2^41, 2^44, 2^44 + 2^43), plus terms from the wall clock. Six expected failures showed where that ends:

- [Two recoveries at one clock reading](bugs/unknown-recovery-repeats-versions.md) repeated bucket IDs.
- [A lost recreation](bugs/lost-recreation-lowers-versions.md) with a higher floor, or with imports, was above any skip.
- [The source passed an export's floor](bugs/recreation-passes-export-floor.md). After 126 restores, the floor stopped rising without an error.
- [Each recreation](bugs/recreation-exhausts-versions.md) added a whole shard's counter to its name.

Those entries prove that no skip works, because a survivor's state is the same whatever was lost. Their premise is that nothing bounds what the lost nodes may assign, and that nothing outside the cluster counts recoveries. The inventory removes both.

## Decision

**In epoch `e`, every version is below (`e` + 1) × 2^45. An epoch is recorded outside the lost nodes before anything is assigned in it.** A recovery takes the next one.

| Way to a higher version | Bound |
|---|---|
| A write | `max(counter, base) + 1`, refused at the end of the range |
| A floor | The controller refuses it above the middle of its epoch |
| An import | The shard refuses it above the middle of the epoch of `max(counter, base)`. The base is signed, so that epoch is taken |
| A recreation | Its base is a version that a shard reported, or the mark for imported locations, which is in epoch 0 |

A recovered group's era is 1,024 + `e`. The shard enters the epoch in its reconciliation, before which it serves nothing. After the controller's recovery every shard reconciles, so a bucket that exists again is above its lost successor.
The offset of 1,024 tells these eras from those of 0.3.0: taking era 1 of an old recovery for epoch 1 would end the sum below.

## The switch from the sum

At cluster version 6, a version is base + counter + offset, and leaders of both releases alternate. The maximum is lower than the sum, so a shard cannot just change the rule.

| Option | Result |
|---|---|
| Keep adding the counter as of the switch | Each recreation still adds it, and the shared counter passes that to every name |
| Add it only for older buckets | A shard cannot tell them: IDs can lie anywhere, and the creation time is not signed |
| Every shard reports its highest version first | A shard knows no bases, and a lost shard never reports |
| **Bound the sum from the catalog** | Needs no shard. Costs two epochs |

The bound is the highest base + 2^45 + 2^43 + 2^42 per era. The controller takes the first epoch above it, and sends that to each shard, which then changes its rule and its counter in one log entry. Until all have confirmed:

- A deletion gets both kinds of report. Its result is at least the start of the epoch, which exceeds every sum.
- A creation with a base above 0 waits. A shard with the old rule would add its counter to the new base, and fall back at its switch.

**Wrong first design.** A shard took the epoch from the era alone. But `admin recover` computes it from the nodes' copies of the catalog, which can lack a bucket that the controller's survivor has. With a floor of 2^50, that bucket's versions would have gone backward. The controller now
repeats the computation on its own rows, and the reconciliation carries the result.

## Restores

An export cannot bound its source's future, so the import chooses the floor.

| Default without the source's inventory | Result |
|---|---|
| Refuse | Exact, but the disaster may have destroyed the inventory |
| The epoch after the export's | Wrong after one recovery of the source, which 0.3.0 covered |
| Seven further epochs, and a notice | The first choice. One import from a third cluster takes eight, and a script reads no notice |
| **Refuse, unless the operator states that seven are enough** | 29 successive restores, then a refusal. With `--source-inventory`, 239 |

The export records where it found the inventory, and the import reads that file too if it is still there. It can only raise the floor, since the file may be an old copy. For that reason it does not replace the two options either: at first it did, and a stale file let an import repeat versions without the operator having stated anything.

The target needs its epoch recorded as well. Requiring its inventory would break `import --endpoint`. Any node can be the only survivor, so without an inventory every node must store the epoch first.

A file without a header is written by hand. Its `version_floor` takes an epoch, but a high `version` is refused: one wrong digit would use up most epochs for good.

## Checks

- The simulator advances epochs and draws floors at their limit, also during the lag before a lost quorum. It finds a recovery that ignores the inventory at seed 24, and one that keeps its bucket IDs at seed 16.
- Three real processes ran 0.3.0 with a floor of 2^50, were recovered by it, replaced one by one, and recovered again at cluster version 6. A client of 0.3.0 saw that bucket's versions at 32.0, 32.56 and 35.0 times 2^45.
- Two tests first passed with the shard's entry into the epoch removed: the old offsets of era 1,026 were high enough by accident. They now require the exact version.

## Costs

- All buckets of a shard share the jump to a floor or an import. [The first design](versions.md) rejected that because one request could exhaust the counter; now it can use half of one epoch.
  A deleted bucket therefore counts as having held higher versions, and its successor needs `restore_deleted` for more imports.
- From epoch 1 on, a version takes 7 bytes in a record.
- Each recovery of the controller by 0.3.0 costs up to 17 epochs at the upgrade, for its 2^28 bucket IDs.
- The sum and the offsets of 0.3.0's recoveries remain for cluster version 6, including the shard's age. Dropping that term would let a leader of this release repeat versions that one of 0.3.0 does not.

## Bounds that only the operator has

A floor that cluster version 6 accepted may be unknown to every survivor, and the only epoch that is safe without knowledge would be the last. So `admin recover` requires
`--max-version-floor` while the controller has no leader, no node has cluster version 7, and the inventory has no epoch. It does so even for one object shard, because that fence
records an epoch, after which a later recovery of the controller would not ask. The lost base is at most the floor plus what `find_first` already bounds, so the fence adds
the floor's epochs, rounded up, to the survivors' own.

## Review

A model read the switch from the sum, `find_first`, `enter_initial_epoch` and the import's floors. It found two ways to an epoch that the inventory lacked, after which a restore with `--source-inventory` would continue below its source:

- **Run.** At cluster version 6, a survivor had a floor of 2^50 and a corrupt `catalog` file. The fence took epoch 3, and the controller one above the floor. `admin recover` now records the controller's epoch at its end.
- **Read.** `admin upgrade` recorded the epoch only after every shard had entered it, so one unavailable shard prevented that. It now records it first.

In both, the controller still takes the epoch before the inventory has it, so an interrupted command must be repeated.
