/*
 * The panel of src/service/replica: how a bare majority of a region's members restarts it.
 *
 * register.pml covers a takeover's messages, so here its promises are one step, and so is a commit. Each node of
 * the panel keeps three marks: the highest epoch that was claimed, a floor under the copy, and a vouch's fence.
 *
 * A region's terms are its roster, its panel, and the last epoch that it may begin unknown to that panel. New terms
 * are first committed as announced. They come into force once they are published: stored by the wider quorum of
 * the roster, or marked as the floor by enough of the panel.
 *
 * A bare majority restarts the region, on probation, in an epoch past the last. Most of the panel must grant it
 * once the promises stand, and it goes on from a copy that is not below their floor. A takeover past the last epoch is
 * such a restart, unless it has the wider quorum. A wider quorum gives weight once most of the panel has shown no fence.
 *
 * Claims: no epoch is served twice, so no frame number repeats. None commits after a later one has, or gives
 * weight after a vouch. A state that lacks a committed record is on probation, and then a disk was old. A record is
 * confirmed once it is published as new terms are, and no state lacks a confirmed one.
 *
 * Any node may stand at any time, so no claim rests on a time-out. One disk at a time is bad. It dates from the
 * start, or with BACKUPS from any moment. A blank disk is one from the start that is known to be bad, which only
 * takes it out of some quorums. With VOUCH, the members that are passed over restart before they do anything more.
 */

/* Sets of nodes are written as bits. Two candidates, or one and a change of the roster. */
/* verify: -DNODES=4 -DCHANGES=0 -DMARK=1 */
/* verify: -DNODES=4 -DTERMS=1 -DROSTER1=14 */

/* Two candidates and a change of the roster, the panel or the last epoch. A disk from any moment. */
/* deep: -DNODES=4 -DROSTER1=14 -DMAY_AGE=1 */
/* deep: -DNODES=5 -DPANEL0=15 -DPANEL1=30 -DHALF_STORED=0 -DMAY_AGE=4 */
/* deep: -DNODES=4 -DLAST1=1 */
/* deep: -DNODES=4 -DTERMS=1 -DROSTER1=14 -DBACKUPS=1 */
/* deep: -DNODES=4 -DTERMS=1 -DROSTER1=14 -DMARK=1 */

/* Two safeguards that only such searches need. */
/* reaches: -DNO_BOTH_PANELS -DNODES=5 -DPANEL0=15 -DPANEL1=30 -DHALF_STORED=0 -DMAY_AGE=4 */
/* reaches: -DNO_COPY_OF_ROSTER -DNODES=4 -DROSTER1=14 -DMAY_AGE=2 */

/* A committed record can be missing until it is confirmed. With no old disk, none is. */
/* reaches: -DNODES=4 -DTERMS=1 -DCHANGES=0 -DMARK=1 -DWANTS_LOSS=1 */
/* verify: -DNODES=4 -DCHANGES=0 -DMARK=1 -DWANTS_LOSS=1 -DAGINGS=0 */

/* Three of five members restart it while two of six nodes are away. On five nodes they can't. */
/* reaches: -DNODES=6 -DROSTER0=31 -DTERMS=1 -DCHANGES=0 -DABSENT=3 */
/* verify: -DNODES=5 -DROSTER0=31 -DTERMS=1 -DCHANGES=0 -DABSENT=3 */

/* safeguard: NO_WIDE_PANEL -DNODES=3 -DCHANGES=0 */
/* safeguard: NO_CLAIM -DNODES=4 -DCHANGES=0 */
/* safeguard: NO_LATE_GRANT -DNODES=4 -DCHANGES=0 */
/* safeguard: NO_LAST_EPOCH -DNODES=4 -DCHANGES=0 */
/* safeguard: NO_LEAP -DNODES=4 -DLAST0=1 -DCHANGES=0 */
/* safeguard: NO_PUBLISHING -DNODES=4 -DTERMS=1 -DROSTER1=14 */
/* safeguard: NO_CLAIM_OVER_FLOOR -DNODES=4 -DTERMS=1 -DROSTER1=14 */
/* safeguard: NO_CATCHING_UP -DNODES=4 -DTERMS=1 -DROSTER1=14 -DAGINGS=2 -DHALF_STORED=0 */
/* safeguard: NO_PROBATION -DNODES=4 -DTERMS=1 -DCHANGES=0 -DMARK=1 */
/* safeguard: NO_PUBLISHING_OF_RECORDS -DNODES=4 -DTERMS=1 -DCHANGES=0 -DMARK=1 */
/* safeguard: NO_ASKING -DNODES=4 -DTERMS=1 -DCHANGES=0 -DVOUCH=1 */

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define ALL (BIT(NODES) - 1)
#define WHEN(condition, action) if :: condition -> action :: else fi

#ifndef ROSTER0
#define ROSTER0 7 /* The terms in turn. Each is the one before unless it is given. */
#endif
#ifndef ROSTER1
#define ROSTER1 ROSTER0
#endif
#ifdef ROSTER2
#define CHANGES 2
#else
#define ROSTER2 ROSTER1
#endif
#ifndef CHANGES
#define CHANGES 1
#endif
#ifndef PANEL0
#define PANEL0 ALL /* The worst case, since the one old disk then counts in both. */
#endif
#ifndef PANEL1
#define PANEL1 PANEL0
#endif
#ifndef LAST0
#define LAST0 0
#endif
#ifndef LAST1
#define LAST1 LAST0
#endif
#ifndef TERMS
#define TERMS 2 /* Candidates after the first leader. Each picks any epoch up to this number. */
#endif
#ifndef AGINGS
#define AGINGS 1 /* Old disks. */
#endif
#ifndef HALF_STORED
#define HALF_STORED 1 /* Writes that reach some members and are not committed. */
#endif
#ifndef MAY_AGE
#define MAY_AGE ALL
#endif
#ifndef BACKUPS
#define BACKUPS 0
#endif
#ifndef MARK
#define MARK 0 /* Whether a flag is raised. It stands for any record. */
#endif
#ifndef VOUCH
#define VOUCH 0
#endif
#ifndef WANTS_LOSS
#define WANTS_LOSS 0
#endif
#ifndef ABSENT
#define ABSENT 0 /* Nodes that are off, after every node has restarted. */
#endif

/* A state's stage is twice the number of its terms in force, and one more while the next are announced. */
#define OLD(stage) ((stage) / 2)
#define NEW(stage) (((stage) + 1) / 2)
#define ROSTER(terms) (terms == 0 -> ROSTER0 : (terms == 1 -> ROSTER1 : ROSTER2))
#define PANEL(terms) (terms == 0 -> PANEL0 : PANEL1)
#define LAST(terms) (terms == 0 -> LAST0 : LAST1)
#define VERSION_OF(epoch, state) ((epoch * 5 + state.stage) * 2 + state.flagged)
#define VERSION(state) VERSION_OF(state.epoch, state)

#ifdef NO_WIDE_PANEL
#define MOST(panel) (size[panel] / 2 + 1)
#else
#define MOST(panel) ((size[panel] + 3) / 2)
#endif
#define IS_MOST(set, panel) (size[(set) & (panel)] >= MOST(panel))
#define IS_MAJORITY(set, roster) (2 * size[(set) & (roster)] > size[roster])
#define IS_WIDE(set, roster) (size[(set) & (roster)] >= size[roster] - size[roster] / 2 + 1)
#define IN_BOTH(test, set, stage) (test(set, ROSTER(OLD(stage))) && test(set, ROSTER(NEW(stage))))

typedef Disk {
  unsigned claim : 2;
  unsigned floor : 5;
  bit fence;
  unsigned promise : 2;
  unsigned epoch : 2; /* Of its copy, as are the rest. */
  unsigned stage : 3;
  bit flagged;
  bit probation
}

mtype = { Unused, Standing, Leading, Over };

typedef Term {
  mtype step;
  byte promised;
  byte granted;
  unsigned floor : 5;
  unsigned epoch : 2;
  unsigned copy_epoch : 2;
  unsigned stage : 3;
  bit flagged;
  bit probation;
  bit is_backed; /* By a recovered majority: its promises or, while it leads, its announcement. */
  bit has_claimed;
  unsigned committed : 5 /* The version that it last committed, while that has a record which is not confirmed. */
}

Disk disk[NODES], backup, nothing;
Term terms[TERMS + 1];
byte recovered, half_stored, bad, agings, backup_of, in_force, latest_served, served_by;
bit flag_served, flag_confirmed, vouched;

hidden byte size[64], i, t, newest, joined, stage, is_granted, is_quorum;
#define ME terms[t]

inline copy_disk(target, source) {
  target.claim = source.claim; target.floor = source.floor; target.fence = source.fence;
  target.promise = source.promise; target.epoch = source.epoch; target.stage = source.stage;
  target.flagged = source.flagged; target.probation = source.probation
}

inline store_copy(node) {
  disk[node].promise = ME.epoch; disk[node].epoch = ME.epoch; disk[node].stage = ME.stage;
  disk[node].flagged = ME.flagged; disk[node].probation = ME.probation; recovered = recovered | BIT(node)
}

#ifdef NO_PUBLISHING
#define IS_PUBLISHED true
#else
#define IS_PUBLISHED IS_WIDE(joined, ROSTER(OLD(ME.stage)))
#endif

#ifdef NO_PUBLISHING_OF_RECORDS
#define IS_RECORD_PUBLISHED true
#else
#define IS_RECORD_PUBLISHED IS_WIDE(joined, ROSTER(OLD(ME.stage)))
#endif

inline publish() {
  printf("epoch %d has published\n", ME.epoch);
  ME.stage++; ME.is_backed = 0;
  WHEN(OLD(ME.stage) > in_force, in_force = OLD(ME.stage))
}

/* A member that has restarted catches up only from a leader that commits without it. */
inline append(set) {
  joined = 0;
  for (i : 0 .. NODES - 1) { WHEN(HAS(set, i) && disk[i].promise <= ME.epoch, joined = joined | BIT(i)) };
  is_quorum = IN_BOTH(IS_MAJORITY, joined & recovered, ME.stage);
  WHEN(!is_quorum, joined = (half_stored < HALF_STORED -> joined & recovered : 0); half_stored = half_stored + (joined != 0));
  printf("epoch %d stores stage %d on the set %d\n", ME.epoch, ME.stage, joined);
  for (i : 0 .. NODES - 1) { WHEN(HAS(joined, i), store_copy(i)) };
  if
  :: is_quorum ->
    assert(ME.epoch > latest_served || ME.epoch == latest_served && served_by == t);
    assert(!vouched);
    assert(!flag_served || ME.flagged || ME.probation && !WANTS_LOSS);
    assert(!flag_confirmed || ME.flagged);
    assert(ABSENT == 0);
    latest_served = ME.epoch; served_by = t; flag_served = flag_served | ME.flagged;
    flag_confirmed = flag_confirmed | (ME.flagged && IS_RECORD_PUBLISHED);
    ME.committed = (ME.flagged && !flag_confirmed -> VERSION(ME) : 0);
    ME.is_backed = ME.stage % 2;
    WHEN(ME.is_backed && IS_PUBLISHED, publish())
  :: else
  fi
}

#ifdef NO_CLAIM_OVER_FLOOR
#define COUNTS(node) true
#else
#define COUNTS(node) (disk[node].claim <= ME.epoch)
#endif

/* A floor that too few count would only stop some restarts. */
inline mark_floor(set, version) {
  joined = 0;
  for (i : 0 .. NODES - 1) { WHEN(HAS(set, i) && COUNTS(i), joined = joined | BIT(i)) };
  if
  :: joined == set ->
    printf("epoch %d marks its floor on the set %d\n", ME.epoch, set);
    for (i : 0 .. NODES - 1) { WHEN(HAS(set, i) && version > disk[i].floor, disk[i].floor = version) }
  :: else
  fi
}

inline claim_at(set) {
  printf("epoch %d is claimed on the set %d\n", ME.epoch, set);
  ME.has_claimed = 1;
  for (i : 0 .. NODES - 1) {
    if
    :: HAS(set, i) && disk[i].claim < ME.epoch && !disk[i].fence ->
#ifndef NO_CLAIM
      disk[i].claim = ME.epoch;
#endif
      ME.granted = ME.granted | BIT(i);
      WHEN(disk[i].floor > ME.floor, ME.floor = disk[i].floor)
    :: else
    fi
  };
  skip
}

inline gather_promises(set) {
  newest = 255; joined = 0;
  for (i : 0 .. NODES - 1) { WHEN(HAS(set, i) && disk[i].promise < ME.epoch, joined = joined | BIT(i)) };
  if
  :: joined == set ->
    printf("epoch %d has the promises of the set %d\n", ME.epoch, set);
    for (i : 0 .. NODES - 1) {
      WHEN(HAS(set, i) && (newest == 255 || VERSION(disk[i]) > VERSION(disk[newest % NODES])), newest = i);
      WHEN(HAS(set, i), disk[i].promise = ME.epoch)
    };
    ME.promised = set; ME.copy_epoch = disk[newest].epoch; ME.stage = disk[newest].stage;
    ME.flagged = disk[newest].flagged; ME.probation = disk[newest].probation;
    ME.is_backed = IN_BOTH(IS_MAJORITY, set & recovered, ME.stage)
  :: else
  fi
}

/* Whoever promised is admitted, unless its disk has been put back since. */
inline lead() {
  for (i : 0 .. NODES - 1) { WHEN(HAS(ME.promised, i) && disk[i].promise == ME.epoch, recovered = recovered | BIT(i)) };
  ME.step = Leading; ME.promised = 0; ME.granted = 0; ME.floor = 0; ME.copy_epoch = 0;
  ME.is_backed = 0; ME.has_claimed = 0
}

inline weigh_grant() {
#ifdef NO_BOTH_PANELS
  is_granted = IS_MOST(ME.granted, PANEL(OLD(ME.stage)))
#else
  is_granted = IS_MOST(ME.granted, PANEL(OLD(ME.stage))) && IS_MOST(ME.granted, PANEL(NEW(ME.stage)))
#endif
}

#ifdef NO_LAST_EPOCH
#define IS_IN_ERA true
#else
#define IS_IN_ERA (ME.epoch <= LAST(OLD(ME.stage)))
#endif

/* At worst, a wider quorum hears from just those of the panel that have no fence. */
inline win_by_quorum() {
  joined = 0;
  for (i : 0 .. NODES - 1) { WHEN(!disk[i].fence, joined = joined | BIT(i)) };
#ifdef NO_ASKING
  joined = ALL;
#endif
  is_quorum = IN_BOTH(IS_WIDE, ME.promised, ME.stage) && IS_MOST(joined, PANEL(OLD(ME.stage)));
  WHEN(is_quorum || ME.is_backed && IS_IN_ERA, printf("epoch %d wins\n", ME.epoch); lead())
}

#ifdef NO_LEAP
#define IS_PAST_ERAS true
#else
#define IS_PAST_ERAS (ME.epoch > LAST(NEW(ME.stage)))
#endif

/* A roster that is in force anywhere is believed on sight, so a candidate may know of one that its copy lacks. */
inline win_by_majority(on_sight) {
  weigh_grant();
  stage = (on_sight && ROSTER(in_force) != ROSTER(OLD(ME.stage)) && 2 * in_force > ME.stage -> 2 * in_force : ME.stage);
#ifndef NO_COPY_OF_ROSTER
  WHEN(stage > ME.stage, is_granted = 0);
#endif
  if
  :: is_granted && IS_PAST_ERAS && ME.floor <= VERSION_OF(ME.copy_epoch, ME) && IN_BOTH(IS_MAJORITY, ME.promised, stage) ->
    printf("epoch %d wins by a majority\n", ME.epoch);
#ifndef NO_PROBATION
    ME.probation = 1;
#endif
    ME.stage = stage; lead()
  :: else
  fi
}

/* A candidate has one try at the members, and then one at the panel. */
inline decide(on_sight) {
  WHEN(ME.promised != 0, win_by_quorum());
  WHEN(ME.step == Standing && ME.promised != 0, win_by_majority(on_sight));
  if
  :: ME.step == Standing && ME.has_claimed && (ME.promised != 0 || !IS_MOST(ME.granted, PANEL0) && !IS_MOST(ME.granted, PANEL1)) ->
    ME.step = Over; ME.promised = 0; ME.granted = 0; ME.floor = 0; ME.epoch = 0; ME.copy_epoch = 0;
    ME.stage = 0; ME.flagged = 0; ME.probation = 0; ME.is_backed = 0
  :: else
  fi
}

#define OWN terms[term]
#define STEP(guard) :: d_step { guard -> t = term;
#define IS_ANNOUNCED (OWN.step == Leading && OWN.stage % 2 && OWN.is_backed)

/* More nodes in a step only tell its taker more. */
#define IS_JUST_ENOUGH(set, panel) ((set & ~(panel)) == 0 && size[set] == size[panel] + 2 - MOST(panel))
#define MAY_APPEND \
  (OWN.step == Leading && (set & ~(ROSTER(OLD(OWN.stage)) | ROSTER(NEW(OWN.stage)))) == 0)
#define IS_JUST_MOST(panel) (size[set & (panel)] == MOST(panel))
#ifdef NO_LATE_GRANT
#define HAS_PROMISES true
#else
#define HAS_PROMISES (OWN.promised != 0)
#endif
#define MAY_CLAIM (OWN.step == Standing && HAS_PROMISES && !OWN.has_claimed && (IS_JUST_MOST(PANEL0) || IS_JUST_MOST(PANEL1)))
#define MAY_GATHER \
  (OWN.step == Standing && OWN.promised == 0 && (set & ~(ROSTER0 | ROSTER1 | ROSTER2)) == 0 && \
   (IS_MAJORITY(set, ROSTER0) || IS_MAJORITY(set, ROSTER1) || IS_MAJORITY(set, ROSTER2)))

proctype region(byte term) {
  byte set;
  do
  :: atomic { OWN.step == Unused && terms[term - (term > 0)].step != Unused ->
       select(set : 1 .. TERMS); OWN.epoch = set; OWN.step = Standing; set = 0 }
  STEP(MARK && term == 0 && OWN.step == Leading && !OWN.flagged) printf("a flag is raised\n"); ME.flagged = 1 }
  STEP(OWN.step == Leading && OWN.stage % 2 == 0 && OWN.stage < 2 * CHANGES && term == served_by)
    ME.stage++ }
  :: atomic {
      OWN.step == Standing || OWN.step == Leading -> select(set : 1 .. ALL); set = set & ~ABSENT;
      if
      STEP(MAY_APPEND) append(set) }
      STEP(IS_ANNOUNCED && IS_JUST_ENOUGH(set, PANEL(OLD(OWN.stage))))
        mark_floor(set, VERSION_OF(ME.epoch, ME) - (ME.flagged && !flag_served)); WHEN(joined == set, publish()) }
      STEP(OWN.committed != 0 && !flag_confirmed && IS_JUST_ENOUGH(set, PANEL(OLD(OWN.stage))))
        mark_floor(set, ME.committed); flag_confirmed = (joined == set) }
      STEP(MAY_CLAIM) claim_at(set); decide(false) }
      STEP(MAY_CLAIM && OWN.promised != 0 && in_force > 0) claim_at(set); decide(true) }
      STEP(MAY_GATHER) gather_promises(set); decide(false) }
      :: else
      fi;
      set = 0 }
  od
}

/* The vouched node has no more part, and its epoch is above all of these. */
inline vouch(set) {
  printf("a vouch is fenced on the set %d\n", set);
  for (i : 0 .. NODES - 1) { WHEN(HAS(set, i), disk[i].fence = 1) };
  for (i : 0 .. TERMS) { WHEN(terms[i].step != Unused, terms[i].step = Over) };
  recovered = 0; vouched = 1
}

/* A bad disk is mended once a leader has brought its copy up to date, and it has the marks of most of the panel. */
inline catch_up(node, set) {
  t = served_by; store_copy(node);
#ifndef NO_CATCHING_UP
  for (i : 0 .. NODES - 1) {
    WHEN(HAS(set, i) && disk[i].claim > disk[node].claim, disk[node].claim = disk[i].claim);
    WHEN(HAS(set, i) && disk[i].floor > disk[node].floor, disk[node].floor = disk[i].floor)
  };
#endif
  printf("%d has caught up from the set %d\n", node, set); bad = 0
}

#define IS_CALM (terms[TERMS].step == Unused && terms[0].stage % 2 == 0)

proctype disks() {
  byte node, set;
  do
  :: atomic {
      agings < AGINGS && bad == 0 -> select(node : 0 .. NODES - 1);
      if
      :: BACKUPS && backup_of == 0 -> d_step { backup_of = BIT(node); copy_disk(backup, disk[node]) }
      :: HAS(MAY_AGE, node) && (backup_of == 0 || HAS(backup_of, node)) ->
        d_step {
          printf("%d restarts with an old disk\n", node);
          agings++; bad = BIT(node); recovered = recovered & ~bad; backup_of = 0;
          copy_disk(disk[node], backup); copy_disk(backup, nothing) }
      :: skip
      fi;
      node = 0 }
  :: atomic {
      agings < AGINGS && bad != 0 && IS_CALM -> select(node : 0 .. NODES - 1); select(set : 1 .. ALL);
      WHEN(HAS(bad, node) && HAS(set, node) && IS_MOST(set, PANEL0), d_step { catch_up(node, set) });
      node = 0; set = 0 }
  :: atomic {
      VOUCH && !vouched -> select(set : 1 .. ALL); WHEN(IS_MOST(set, PANEL0), d_step { vouch(set) }); set = 0 }
  od
}

init {
  atomic {
    d_step {
      for (i : 1 .. 63) { size[i] = size[i / 2] + i % 2 };
      for (i : 1 .. TERMS) { terms[i].step = Unused };
      terms[0].step = Leading; recovered = (ABSENT -> 0 : ALL)
    };
    run disks(); run region(0); run region(1);
    WHEN(TERMS > 1, run region(2))
  }
}
