/* Custody (src/service/custody): one dossier for each vehicle, never forked and never reset, and its home can find it.
 *
 * Each region has a committed state, which the fenced register keeps, and its leader's working state. Custody is
 * part of the record, so a commit here is a sync, and rounds that are not synced leave it as it is. A commit
 * copies one state to the other, and a takeover copies it back.
 * A letter that could ever be sent may arrive at any
 * later time, any number of times or never, which covers loss, repeats, reordering and deposed leaders.
 * A dossier is reduced to its hop count. Region 0 is the home of every vehicle.
 */

/* verify: -DMOVES=3 */

/* A transfer leaves only once its outbox entry is committed. */
/* safeguard: NO_COMMIT_BEFORE_TRANSFER */
/* A receipt leaves only once the acceptance is committed. */
/* safeguard: NO_COMMIT_BEFORE_RECEIPT */
/* A home answers a notice only once the pointer is committed. */
/* safeguard: NO_COMMIT_BEFORE_NOTED */
/* The last sequence number issued survives a takeover. */
/* safeguard: NO_DURABLE_ISSUED */
/* The last sequence number accepted survives a takeover. */
/* safeguard: NO_DURABLE_ACCEPTED */
/* Only the next transfer is accepted, not any later one. */
/* safeguard: NO_ONLY_NEXT */
/* A home believes only a higher hop than it has. */
/* safeguard: NO_HIGHEST_HOP */
/* An answer settles only the notice of the same hop. */
/* safeguard: NO_HOP_IN_NOTED */
/* A new leader tells the homes of all that it holds and they have not answered. */
/* safeguard: NO_NOTICE_AFTER_TAKEOVER */
/* A stored answer is forgotten when the dossier leaves. */
/* safeguard: NO_FORGETTING_NOTED */
/* A dossier that can't be reached is never made afresh. */
/* safeguard: NO_ONLY_HOME_CREATES */

#define REGIONS 3
#define VEHICLES 2
#ifndef MOVES
#define MOVES 3 /* Releases and parkings, by all regions together, less those that a takeover undid. */
#endif
#define HOME 0
#define PARKED REGIONS

#ifdef NO_COMMIT_BEFORE_TRANSFER
#define TRANSFERS_FROM working
#else
#define TRANSFERS_FROM committed
#endif
#ifdef NO_COMMIT_BEFORE_RECEIPT
#define RECEIPTS_FROM working
#else
#define RECEIPTS_FROM committed
#endif
#ifdef NO_COMMIT_BEFORE_NOTED
#define NOTED_FROM working
#else
#define NOTED_FROM committed
#endif

typedef Region {
  byte held[VEHICLES];      /* The hop, or 0. */
  bit noted[VEHICLES];      /* The home has answered its notice. */
  byte home_hop[VEHICLES];  /* 0 until the home creates the dossier. */
  byte holder[VEHICLES];    /* A region, or PARKED. */
  byte issued[REGIONS];
  byte dropped[REGIONS];    /* The outbox holds the sequence numbers above this, up to `issued`. */
  byte accepted[REGIONS];
  byte moves
}
Region committed[REGIONS], working[REGIONS];

typedef Parcel { byte vehicle; byte hop; bit parking }
Parcel parcels[REGIONS * REGIONS * MOVES];
#define PARCEL(from, to, sequence) parcels[((from) * REGIONS + (to)) * MOVES + (sequence) - 1]

/* The next two are by region and vehicle. */
#define AT(region, vehicle) ((region) * VEHICLES + (vehicle))
byte unanswered[REGIONS * VEHICLES]; /* The hop that the leader is telling the home of. Lost in a takeover. */
short notices[REGIONS * VEHICLES];   /* One bit for each hop that it has ever told the home of. */
byte newest_hop[VEHICLES];           /* The checker's: the highest hop ever committed. */

byte r, v, peer, n; /* The step's choices: region, vehicle, other region, and a sequence number or hop. */
hidden byte i, j, k, copies, hop, quiet;

#define CAN_MOVE (working[0].moves + working[1].moves + working[2].moves < MOVES)

inline copy(to, from) {
  for (i : 0 .. VEHICLES - 1) {
    to.held[i] = from.held[i];
    to.noted[i] = from.noted[i];
    to.home_hop[i] = from.home_hop[i];
    to.holder[i] = from.holder[i]
  }
  for (i : 0 .. REGIONS - 1) {
    to.issued[i] = from.issued[i];
    to.dropped[i] = from.dropped[i];
    to.accepted[i] = from.accepted[i]
  }
  to.moves = from.moves
}

inline record_at_home(vehicle, new_hop, new_holder) {
  if
  :: r == HOME -> working[r].home_hop[vehicle] = new_hop; working[r].holder[vehicle] = new_holder
  :: else
  fi
}

inline tell_home(vehicle) {
  unanswered[AT(r, vehicle)] = committed[r].held[vehicle];
  notices[AT(r, vehicle)] = notices[AT(r, vehicle)] | (1 << committed[r].held[vehicle])
}

inline let_go() {
  hop = working[r].held[v] + 1;
  working[r].held[v] = 0;
#ifndef NO_FORGETTING_NOTED
  working[r].noted[v] = 0;
#endif
  unanswered[AT(r, v)] = 0;
  working[r].moves++
}

inline post(to, is_parking) {
  working[r].issued[to]++;
  k = working[r].issued[to];
  PARCEL(r, to, k).vehicle = v;
  PARCEL(r, to, k).hop = hop;
  PARCEL(r, to, k).parking = is_parking
}

inline wake() {
  hop = working[r].home_hop[v] + 1;
  working[r].held[v] = hop;
  record_at_home(v, hop, r)
}

inline release() {
  let_go();
  record_at_home(v, hop, peer);
  post(peer, false)
}

inline park() {
  let_go();
  if
  :: r == HOME -> record_at_home(v, hop, PARKED)
  :: else -> post(HOME, true)
  fi
}

inline accept_transfer() {
  working[r].accepted[peer] = n;
  k = PARCEL(peer, r, n).vehicle;
  hop = PARCEL(peer, r, n).hop;
  if
  :: PARCEL(peer, r, n).parking -> record_at_home(k, hop, PARKED)
  :: else -> working[r].held[k] = hop; record_at_home(k, hop, r)
  fi
}

inline settle() {
  unanswered[AT(r, v)] = 0;
  working[r].noted[v] = 1
}

/* A home that sent a dossier has the pointer already, so the holder doesn't tell it. */
inline commit() {
  for (j : 0 .. VEHICLES - 1) {
    hop = committed[r].held[j];
    committed[r].held[j] = working[r].held[j];
    quiet = r == HOME || working[r].held[j] == 0 || working[r].held[j] == hop;
    for (k : 1 .. working[r].accepted[HOME]) {
      quiet = quiet || PARCEL(HOME, r, k).vehicle == j && PARCEL(HOME, r, k).hop == working[r].held[j]
    }
    if
    :: !quiet -> tell_home(j)
    :: else
    fi
  }
  copy(committed[r], working[r])
}

inline take_over() {
  copy(working[r], committed[r]);
  for (j : 0 .. REGIONS - 1) {
    for (k : working[r].issued[j] + 1 .. MOVES) {
      PARCEL(r, j, k).vehicle = 0; PARCEL(r, j, k).hop = 0; PARCEL(r, j, k).parking = 0
    }
#ifdef NO_DURABLE_ISSUED
    if
    :: working[r].dropped[j] == working[r].issued[j] -> working[r].issued[j] = 0; working[r].dropped[j] = 0
    :: else
    fi;
#endif
#ifdef NO_DURABLE_ACCEPTED
    working[r].accepted[j] = 0;
#endif
  }
  for (j : 0 .. VEHICLES - 1) {
    unanswered[AT(r, j)] = 0;
#ifndef NO_NOTICE_AFTER_TAKEOVER
    if
    :: r != HOME && committed[r].held[j] > 0 && !committed[r].noted[j] -> tell_home(j)
    :: else
    fi
#endif
  }
}

inline count_copy(exists, its_hop) {
  if
  :: exists -> copies++; hop = its_hop
  :: else
  fi
}

/* Committed state has one copy of vehicle v's dossier, held, parked or on its way, and it is the newest. */
inline check_one_dossier() {
  copies = 0;
  hop = 0;
  count_copy(committed[HOME].holder[v] == PARKED, committed[HOME].home_hop[v]);
  for (i : 0 .. REGIONS - 1) {
    count_copy(committed[i].held[v] > 0, committed[i].held[v]);
    for (j : 0 .. REGIONS - 1) {
      for (k : committed[i].dropped[j] + 1 .. committed[i].issued[j]) {
        count_copy(k > committed[j].accepted[i] && PARCEL(i, j, k).vehicle == v, PARCEL(i, j, k).hop)
      }
    }
  }
  assert(copies <= 1);         /* Never forked. */
  assert(hop >= newest_hop[v]); /* Never lost or reset. */
  newest_hop[v] = hop
}

/* A holder that has stopped telling the home is one that the home has committed a pointer to. */
inline check_home_finds_it() {
  for (i : 1 .. REGIONS - 1) {
    if
    :: committed[i].held[v] > 0 && committed[i].held[v] == working[i].held[v] && unanswered[AT(i, v)] == 0 ->
       assert(committed[HOME].holder[v] == i && committed[HOME].home_hop[v] == committed[i].held[v])
    :: else
    fi
  }
}

#ifdef NO_ONLY_HOME_CREATES
#define MAY_WAKE (working[r].home_hop[v] == 0 && working[r].held[v] == 0)
#else
#define MAY_WAKE (r == HOME && (working[r].home_hop[v] == 0 || working[r].holder[v] == PARKED))
#endif
#ifdef NO_ONLY_NEXT
#define IS_NEXT (n > working[r].accepted[peer])
#else
#define IS_NEXT (n == working[r].accepted[peer] + 1)
#endif
#ifdef NO_HIGHEST_HOP
#define IS_NEWS true
#else
#define IS_NEWS (n > working[r].home_hop[v])
#endif
#ifdef NO_HOP_IN_NOTED
#define SETTLES (unanswered[AT(r, v)] > 0)
#else
#define SETTLES (unanswered[AT(r, v)] == n)
#endif
#define NOTICE_SENT(from) (notices[AT(from, v)] & (1 << n))

inline choose_vehicle() { select (v : 0 .. 1) }
inline choose_peer() { if :: peer = (r + 1) % REGIONS :: peer = (r + 2) % REGIONS fi }
inline choose_number(highest) {
  n = 1;
  do
  :: n < highest -> n++
  :: break
  od
}
#define WHEN(condition, action) if :: condition -> d_step { action; skip } :: else fi

active proctype regions() {
  do
  :: atomic {
       select (r : 0 .. 2);
       if
       :: d_step { commit(); skip }
       :: d_step { take_over(); skip }
       :: choose_vehicle(); WHEN(MAY_WAKE, wake())
       :: choose_vehicle(); WHEN(working[r].held[v] > 0 && CAN_MOVE, park())
       :: choose_vehicle(); choose_peer(); WHEN(working[r].held[v] > 0 && CAN_MOVE, release())
       :: choose_peer(); choose_number(TRANSFERS_FROM[peer].issued[r]); /* A transfer arrives. */
          WHEN(n <= TRANSFERS_FROM[peer].issued[r] && IS_NEXT, accept_transfer())
       :: choose_peer(); choose_number(RECEIPTS_FROM[peer].accepted[r]); /* A receipt. */
          WHEN(n <= RECEIPTS_FROM[peer].accepted[r] && n > working[r].dropped[peer], working[r].dropped[peer] = n)
       :: r == HOME -> choose_vehicle(); choose_peer(); choose_number(newest_hop[v]); /* A notice. */
          WHEN(NOTICE_SENT(peer) && IS_NEWS, record_at_home(v, n, peer))
       :: r != HOME -> choose_vehicle(); choose_number(newest_hop[v]); /* Its answer. */
          WHEN(NOTICE_SENT(r) && NOTED_FROM[HOME].home_hop[v] >= n && SETTLES, settle())
       fi;
       d_step {
         for (v : 0 .. VEHICLES - 1) { check_one_dossier(); check_home_finds_it() }
         r = 0; v = 0; peer = 0; n = 0
       }
     }
  od
}
