# Events for other programs

## The problem

Nothing outside the console could learn of a held flag, a vehicle that had lost its weight or a silent node, except by polling commands and comparing.

## Where events come from

| option | verdict |
| --- | --- |
| nodes post them | It puts a stranger's server next to a report's path, and every leader would need a stored cursor. Not built |
| pass on the feed, from a stored time | Regions' clocks differ and a restore brings back old records, so no one time says what has been seen. The feed has no alarms. Not built |
| **compare the cluster with what has been told** | A crash, a failover and a first start are all one case. It reuses the console's readings |

A relay keeps, in one SQLite file, the ids that it has told, the alarms and losses that are under way, and the events that are not yet confirmed. One
transaction changes all three. A thread of its own keeps looking while the receiver is down, since an alarm may come and go meanwhile.

The cost is that an alarm or a loss that begins and ends while the relay itself is down is never told. Flags and decisions are stored by the cluster, so they are.
Their ids are hashes of the flag's key, and are the same from any relay. An alarm or a loss counts after 3 s, so that a failover or a handoff pages nobody.

An event names no witness, and one that waits is deleted when its vehicle is erased.

## Sending

The gateway's MQTT session drops what is late, on purpose, so events have a small publisher of their own, at QoS 1, on the same dialling code. The webhook uses
Beast, which the build has already. libcurl would be shorter, but every node would load it and its twenty libraries. OpenSSL's HTTP client takes only status 200 for
a success, and receivers often give 202 or 204. An event that is refused is sent again for ever, since a wrong token must lose nothing.

## Measured

Three nodes on a busy machine had about 40,000 vehicles enrolled, and raised 10,440 flags in two minutes. The relay was killed every 5 to 15 s. Every flag arrived, and
433 of 16,787 events were repeats. From a new state file, all flags took 4.3 s to `flags list --follow`, 5.5 s to Mosquitto and 13 s to a webhook in Python.
Just after that traffic, the relay used 0.13 cores and 139 MB.

## The console's API

`openapi.yaml` is written by hand, and the console serves it. A test asks for every path and checks each answer against it, and another compares its paths with the
code's. The first run found a field that was described as a number and is a text.
