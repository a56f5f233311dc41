# VC10: behind two gateways, an unbound sender's braking car drives on, and is shown twice

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A message that goes to two gateways counts once.

**How it showed.** An unbound sender lists a car that brakes at 7 m/s² from 14 m/s. With one gateway it is shown once, within 0.1 m and 0.6 m/s. With two it is up to 4.8 m/s too fast, and then has a twin up to 6 m ahead that drives on for a second after it has stopped. The twin showed in 4 runs of 4.

**Cause, from reading.** Each gateway draws its own random id for the sender. `Rumours::Rumour::is_shared` takes those for two senders, so `follow` lets the velocity change by only 2 m/s², until a new rumour begins. Two honest unbound senders should do the same, which was not tried.

**Fix.** A stranger's id is a hash of its station id or pseudonym, so every gateway gives it the same.

**Two different senders** still held a braking car back, through the limit that kept one from moving the other's object (VB8). That limit is gone. A rumour now keeps each sender's last word, and scenes show the first.
No word changes another, and one that is 2.5 m from the first leaves for a rumour of its own. tests/fusion/rumours_test.cpp has both cases.

**Test.** `test_a_braking_car_of_an_unbound_sender_is_shown_once` in tests/live/test_open_gateway_sites.py.
