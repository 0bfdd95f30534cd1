# Rotating the default fee payer

## Problem

The fee payer is in the signed bytes. Executors are restarted one at a time, so during a rotation they have different
configurations, and a request that names no fee payer must still give the same bytes everywhere. An executor with a wrong
key must also be refused at the handshake.

## Options

The first three were rejected on paper.

| option | result |
| --- | --- |
| The set of keys is in the handshake. | The first restarted executor is refused. During the third restart there is no quorum. |
| The first configured key is the default, and the handshake ignores keys. | During the third restart, two executors have each default, and every such request ends in `digest_mismatch`. |
| The ingress writes its default into the request. | Safe, but the request grows, and one request that the SDK hedges to an old and a new executor becomes two colliding ones. |
| The default is a function of the pinned slot. | Chosen. Nothing is added to a request, and all executors switch at the same one. |

A key has an optional `default_from_slot`. The handshake compares only the keys that have one, and requires that two
schedules overlap and are equal where they do. That admits one more future entry or one past entry fewer, and refuses a
foreign key or another slot for the same change. Tests cover those seven cases, and that executors at adjacent steps
build equal bytes on both sides of the switch.

Five executor processes on loopback, with API TLS and one bot at about 30 intents/s, went through all three steps and
then a machine replacement, twice. All 689 and 687 intents were submitted, and each was paid by the key that its pinned
slot selects. This was a manual run, and not at peak load.

## What remains

The operator must finish the rolling restart before the chosen slot. The handshake cannot check that, since it does not
know the ledger's slot. A late executor builds other bytes and is outvoted, which is safe. `quorate fee-payer` takes the
current slot and a delay instead of a raw slot number, so that the slot is in the future, and it refuses to retire a
default whose transactions can still land.

## Without restarts

The rotation above took 15 restarts. Executors now read their file every second and replace limits and keys as one value.
That broke the handshake's comparison of schedules: a link's descriptor is fixed when the process starts, so after a
rotation a restarted executor (new key only) and its running peers (old key only, as of their start) would have refused
each other. The comparison is removed; commit fdfd5ff has it. Heartbeats carry a hash of the configuration for `status`.

`set-default` and `retire` took the slot on trust. They now ask every executor for it, and check that the previous step is
in force there. `cargo test -p quorate --test operations fee_payer` rotates under load with no restart and no miss.

## A key that not every executor has

An executor without a key overlooked its landings and could prove a false refusal; the manual only warned of it.

| option | result |
| --- | --- |
| Use a key only while every peer has it configured. | Rejected on paper. One executor with a wrong file would stop the whole cluster, which the handshake used to prevent. |
| Watch every key that a peer reports, with no gate. | Unsafe. A partitioned executor scans the landing's block before it hears of the key. |
| Both: watch the peers' keys, and use a key only while no peer is known not to watch it. | Chosen. A wrong file costs one voter. |

The reports hold whole addresses, because anybody could grind an address with the same 4-byte id and forge landings.
They are frames of their own, about 45 bytes twice a second per link, so heartbeats do not grow. What the peers reported is
part of the durable progress: otherwise three executors that restart with a new key would forget the partitioned one.
A removed key stays watched until no executor has it and two lifetimes are followed, and no longer, since a key is often
retired because it leaked.
