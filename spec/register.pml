/*
 * The fenced register of src/service/replica: commits, takeover, recovery and changes of membership.
 *
 * Claims: an epoch has at most one leader, and once a value has been served no later epoch serves a state
 * without it. One write, the mark, stands for any value. With WORKING it is working state, which raises
 * only the version's round.
 *
 * Any replica may stand at any time, so no claim rests on a time-out. A request and its answer are one step,
 * but an answer stays counted when its sender restarts, which is what one in flight does. With DELAYED, an
 * Append also arrives at any later time, any number of times. A node may restart with its own disk, an old one
 * or a blank one. At most one disk is bad at a time, or else all bad ones are blank. With UNREADABLE, any node
 * may also start with a disk that it can't open. That disk is not bad: it has lost nothing.
 *
 * A candidate's second round of Prepares shows that all its promises stood at one moment. Here it wins at that
 * moment, and a restart strikes out a promise until then.
 *
 * With VOUCH, an operator vouches for the pair THIRD while the rest are down, as they are until it has committed.
 * That may lose the mark only if neither of the pair has it, and the rest then never take the region back.
 *
 * ACTIVES is a design that is not built. The state names three members that must take each commit, and those
 * three may restart the region alone. It is unsafe if any majority may name others (NO_FOURTH_DISK). It is safe
 * if every quorum must have two of them (KEEP_TWO), but then the death of two stops the region.
 *
 * Left out: patches (an Append has the whole state), the alarm for lost commits, and rosters of
 * one member, which asks other nodes before it stands. leases.pml has what a member may do without a quorum.
 */

/* verify: -DEPOCHS=2 */
/* verify: -DRESTARTS=1 */
/* verify: -DRESTARTS=2 -DCANDIDATES=3 */
/* verify: -DRESTARTS=1 -DBLACKOUTS=1 -DCANDIDATES=3 */
/* verify: -DRESTARTS=1 -DBLACKOUTS=1 -DCANDIDATES=3 -DWORKING=1 */
/* verify: -DFIRST=15 -DRESTARTS=2 */
/* verify: -DFIRST=15 -DRESTARTS=2 -DFAILURES=1 -DCANDIDATES=3 */
/* verify: -DFIRST=15 -DRESTARTS=1 -DUNREADABLE=2 -DCANDIDATES=3 */
/* verify: -DFIRST=7 -DRESTARTS=2 -DEPOCHS=2 */
/* verify: -DFIRST=7 -DRESTARTS=3 -DEPOCHS=2 */
/* verify: -DFIRST=7 -DRESTARTS=2 -DBACKUPS=1 */
/* verify: -DFIRST=7 -DRESTARTS=2 -DDELAYED=1 */
/* verify: -DFIRST=7 -DRESTARTS=3 -DEPOCHS=2 -DWORKING=1 -DGOOD_DISKS=1 */
/* verify: -DFIRST=7 -DSECOND=15 -DRESTARTS=1 */
/* verify: -DFIRST=15 -DSECOND=31 -DRESTARTS=1 -DCANDIDATES=2 */
/* verify: -DFIRST=7 -DSECOND=11 -DTHIRD=7 -DRESTARTS=1 -DCANDIDATES=5 */
/* deep: -DFIRST=7 -DSECOND=15 -DRESTARTS=2 */
/* deep: -DFIRST=7 -DSECOND=15 -DTHIRD=31 -DRESTARTS=1 -DCANDIDATES=2 */
/* deep: -DSECOND=15 -DRESTARTS=1 -DCANDIDATES=18 */

/* reaches: -DBLACKOUTS=1 -DABSENT=1 */
/* reaches: -DBLACKOUTS=1 -DABSENT=1 -DFIRST=15 */
/* reaches: -DDEAD=3 */
/* reaches: -DVOUCH=1 -DTHIRD=24 -DWANTS_LOSS=1 */

/* With ABSENT or DEAD, a run holds if the region is never served. Five can't spare two, and six can. */
/* verify: -DBLACKOUTS=1 -DABSENT=24 -DCANDIDATES=3 */
/* reaches: -DBLACKOUTS=1 -DABSENT=6 -DFIRST=63 */
/* verify: -DFIRST=63 -DRESTARTS=1 -DBLACKOUTS=1 -DCANDIDATES=2 */

/* safeguard: NO_FOURTH_DISK -DACTIVES=1 -DRESTARTS=1 -DBLACKOUTS=1 -DCANDIDATES=2 */
/* verify: -DKEEP_TWO=1 -DRESTARTS=1 -DBLACKOUTS=1 -DCANDIDATES=3 */
/* reaches: -DKEEP_TWO=1 -DBLACKOUTS=1 -DABSENT=24 */
/* verify: -DKEEP_TWO=1 -DDEAD=3 */

/* safeguard: NO_FENCE -DFIRST=7 */
/* safeguard: NO_ORDER -DFIRST=7 -DDELAYED=1 */
/* safeguard: NO_STRICT_EPOCH -DFIRST=7 */
/* safeguard: NO_ADOPTION -DFIRST=7 */
/* safeguard: NO_FIRST_COMMIT -DFIRST=7 -DEPOCHS=3 */
/* safeguard: NO_LEADER_SYNC -DFIRST=7 -DRESTARTS=2 */
/* safeguard: NO_FOLLOWER_SYNC -DFIRST=7 -DRESTARTS=2 */
/* safeguard: NO_PROMISE_SYNC -DFIRST=7 -DRESTARTS=2 */
/* safeguard: NO_RECOVERY -DFIRST=7 -DRESTARTS=1 */
/* safeguard: NO_WIDER_QUORUM -DRESTARTS=1 */
/* safeguard: NO_BLANK_COUNT -DFIRST=7 -DRESTARTS=2 */
/* safeguard: NO_READING -DFIRST=7 -DUNREADABLE=1 -DRESTARTS=1 */
/* safeguard: NO_PLEDGE_COUNT -DFIRST=7 -DFAILURES=2 -DRESTARTS=1 */
/* safeguard: NO_CONFIRMATION -DRESTARTS=1 */
/* safeguard: NO_REVOCATION -DFIRST=7 -DRESTARTS=2 -DEPOCHS=2 */
/* safeguard: NO_RECOVERED_COMMITS -DFIRST=15 -DRESTARTS=2 */
/* safeguard: NO_ADMISSION -DFIRST=7 -DRESTARTS=1 */
/* safeguard: NO_LIVES -DFIRST=7 -DRESTARTS=2 -DDELAYED=1 */
/* safeguard: NO_TWO_STEPS -DFIRST=7 -DSECOND=11 */
/* safeguard: NO_JOINT_QUORUM -DFIRST=7 -DSECOND=11 */
/* safeguard: NO_TOMBSTONE -DFIRST=7 -DSECOND=11 -DTHIRD=9 -DRESTARTS=1 */
/* safeguard: NO_NEWEST_COPY -DVOUCH=1 -DTHIRD=24 -DCANDIDATES=3 */
/* safeguard: NO_LEAP -DVOUCH=1 -DTHIRD=24 -DCANDIDATES=3 */
/* safeguard: NO_HOLDING -DFIRST=7 -DWORKING=1 -DRESTARTS=2 */

#ifndef FIRST
#define FIRST 31 /* The rosters in turn, as sets of nodes. Node 0 leads epoch 0. */
#endif
#ifndef SECOND
#define SECOND 0
#endif
#ifndef THIRD
#define THIRD 0
#endif
#ifndef EPOCHS
#define EPOCHS 1 /* The highest epoch. */
#endif
#ifndef RESTARTS
#define RESTARTS 0 /* Of single nodes. */
#endif
#ifndef BLACKOUTS
#define BLACKOUTS 0 /* Restarts of every node at once. */
#endif
#ifndef BACKUPS
#define BACKUPS 0 /* Whether an old disk may date from any moment, and not only from the first. */
#endif
#ifndef FAILURES
#define FAILURES 0 /* Disks that stop taking writes. */
#endif
#ifndef UNREADABLE
#define UNREADABLE 0 /* Starts with a disk that can't be opened. */
#endif
#ifndef DELAYED
#define DELAYED 0
#endif
#ifndef WORKING
#define WORKING 0
#endif
#ifndef GOOD_DISKS
#define GOOD_DISKS 0 /* No restart brings an old or blank one. */
#endif
#ifndef VOUCH
#define VOUCH 0
#endif
#ifndef WANTS_LOSS
#define WANTS_LOSS 0
#endif
#ifndef ACTIVES
#define ACTIVES 0
#endif
#ifndef KEEP_TWO
#define KEEP_TWO 0
#endif
#ifndef DEAD
#define DEAD 0 /* The nodes that die at the start. ABSENT are those that stay off after a blackout. */
#endif
#ifndef CANDIDATES
#define CANDIDATES 7 /* The nodes that may stand. Fewer make the search smaller. */
#endif

#if (FIRST | SECOND | THIRD) > 31
#define NODES 6
#elif (FIRST | SECOND | THIRD) > 15
#define NODES 5
#elif (FIRST | SECOND | THIRD) > 7
#define NODES 4
#else
#define NODES 3
#endif
#define EVERYONE (FIRST | SECOND | THIRD)
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define VERSION(state) (state.present * 256 + state.epoch * 64 + state.sequence * 4 + state.round)
#define ROSTER(generation) (generation == 0 -> FIRST : (generation == 1 -> SECOND : (generation == 2 -> THIRD : 0)))
#define IS_JOINT(node) (memory[node].joint && memory[node].generation == known[node])
#define VOTERS(node) (ROSTER(known[node]) | (IS_JOINT(node) -> ROSTER(known[node] + 1) : 0))

mtype = { Following, Standing, Leading };

typedef Stored {
  unsigned promise : 2;
  unsigned epoch : 2;
  unsigned sequence : 4;
  unsigned round : 2; /* 0 has no working state. */
  unsigned generation : 2;
  bit stepped_in; /* With ACTIVES: the standbys have taken the two followers' places. */
  bit joint; /* It also needs a quorum of the next roster. */
  bit present; /* It has a copy of the state. */
  bit marked;
  bit blank;
  bit left /* It is out of the roster, and has yet to erase its copy. */
}

/* `disk` outlasts a crash. */
Stored memory[NODES], disk[NODES], backup, delayed, nothing;
mtype role[NODES];
byte known[NODES]; /* The newest roster heard of. */
byte recovered, failed;

/* A leader's answers to its current commit, or a candidate's promises, as sets of nodes. */
byte heard[NODES], sure[NODES], blanks[NODES], unpledged[NODES];
byte pending, unsynced;
byte covered[NODES]; /* Recovering replicas whose lives began before the current commit. */
byte admitted[NODES]; /* The same, once it is committed. */

/* The adversary's budget, and the history that the claims are about. */
byte restarts, blackouts, failures, unopened, bad_disks, backup_of, delayed_from, delayed_admits;
byte epochs_won = 1, first_epoch_with_mark = 255, last_epoch_without_mark;
bit mark_written, vouched;
byte down = DEAD;

hidden byte n, p, i, size[64], met, members;

inline copy_state(target, source) {
  target.epoch = source.epoch; target.sequence = source.sequence; target.round = source.round;
  target.generation = source.generation; target.joint = source.joint; target.present = source.present;
  target.marked = source.marked; target.stepped_in = source.stepped_in
}

inline copy_all(target, source) {
  copy_state(target, source); target.promise = source.promise; target.blank = source.blank;
  target.left = source.left
}

#define RAISE(target, value) target = (value > target -> value : target)
#define ADD(set, node) set = set | BIT(node)
#define REMOVE(set, node) set = set & ~BIT(node)
#define WHEN(condition, action) if :: condition -> action :: else fi

/* A bad disk stays bad until what its node has caught up on is written to it. */
inline sync(node) {
  copy_all(disk[node], memory[node]); REMOVE(unsynced, node); bad_disks = bad_disks & ~(recovered & BIT(node))
}

inline forget_votes(node) {
  heard[node] = 0; sure[node] = 0; blanks[node] = 0; unpledged[node] = 0; covered[node] = 0;
  REMOVE(pending, node)
}

/* A candidate keeps the state that it has adopted only if it wins. */
inline become(node, next) {
  WHEN(role[node] == Standing && next != Leading, copy_state(memory[node], disk[node]));
  WHEN(HAS(unsynced, node), sync(node));
  role[node] = next; forget_votes(node); admitted[node] = 0
}

/* is_quorum. A commit counts recovered members alone. */
#define MAJORITY(roster) (size[roster] / 2 + 1)
#ifdef NO_BLANK_COUNT
#define TESTIMONY(roster) size[heard[n] & roster]
#elif defined(NO_READING)
#define TESTIMONY(roster) (size[heard[n] & ~blanks[n] & roster] + ((blanks[n] & roster) != 0))
#else
#define TESTIMONY(roster) (size[heard[n] & ~blanks[n] & roster] + ((blanks[n] & ~unpledged[n] & roster) != 0))
#endif
#ifdef NO_WIDER_QUORUM
#define WIDE(roster) MAJORITY(roster)
#else
#define WIDE(roster) (size[roster] < 3 -> size[roster] : size[roster] - MAJORITY(roster) + 2)
#endif
#ifdef NO_PLEDGE_COUNT
#define PLEDGES(roster) true
#else
#define PLEDGES(roster) (size[heard[n] & ~unpledged[n] & roster] >= MAJORITY(roster))
#endif
#define NAMED (memory[n].stepped_in -> 25 : 7)
#if KEEP_TWO || defined(NO_FOURTH_DISK)
#define RESTARTS_ALONE (role[n] == Standing && (heard[n] & ~sure[n] & NAMED) == NAMED && size[blanks[n]] < 2)
#else
#define RESTARTS_ALONE false
#endif
#define QUORUM(roster) \
  (size[sure[n] & roster] >= MAJORITY(roster) && (!KEEP_TWO || size[sure[n] & NAMED] >= 2) || \
   PLEDGES(roster) && TESTIMONY(roster) >= WIDE(roster) || RESTARTS_ALONE)

inline test_quorum() {
  members = ROSTER(known[n]); met = QUORUM(members);
#ifdef NO_JOINT_QUORUM
  WHEN(IS_JOINT(n), members = ROSTER(known[n] + 1); met = QUORUM(members))
#else
  WHEN(IS_JOINT(n), members = ROSTER(known[n] + 1); met = met && QUORUM(members))
#endif
}

inline count(voter) {
  ADD(heard[n], voter); REMOVE(sure[n], voter); REMOVE(blanks[n], voter); REMOVE(unpledged[n], voter);
  WHEN(HAS(recovered & ~failed, voter), ADD(sure[n], voter));
  WHEN(memory[voter].blank, ADD(blanks[n], voter));
  WHEN(HAS(failed, voter), ADD(unpledged[n], voter))
}

inline serve() {
  WHEN(memory[n].marked && memory[n].epoch < first_epoch_with_mark, first_epoch_with_mark = memory[n].epoch);
  WHEN(!memory[n].marked, RAISE(last_epoch_without_mark, memory[n].epoch));
  assert(last_epoch_without_mark <= first_epoch_with_mark);
#ifdef ABSENT
  assert(blackouts == 0); /* The region is served again. */
#endif
  assert(DEAD == 0);
  WHEN(known[n] == 2, down = 0)
}

inline begin_commit() {
  forget_votes(n); ADD(pending, n); count(n); covered[n] = EVERYONE & ~recovered
}

/* The leader sends while its own disk syncs. */
inline write_record() {
  memory[n].sequence++; memory[n].round = 1; memory[n].epoch = memory[n].promise;
  ADD(unsynced, n); begin_commit()
}

inline try_commit() {
  test_quorum();
#ifndef NO_LEADER_SYNC
  met = met && !HAS(unsynced, n);
#endif
  met = met && (!ACTIVES || (heard[n] & NAMED) == NAMED);
  if
  :: met && HAS(pending, n) ->
    printf("%d commits %d.%d.%d\n", n, memory[n].epoch, memory[n].sequence, memory[n].round);
    admitted[n] = admitted[n] | covered[n]; forget_votes(n); serve()
  :: else
  fi
}

inline strike_promises(node) {
  for (i : 0 .. NODES - 1) {
    if
    :: role[i] == Standing ->
      REMOVE(heard[i], node); REMOVE(sure[i], node); REMOVE(blanks[i], node); REMOVE(unpledged[i], node)
    :: else
    fi
  }
}

/* A replica confirms only its latest promise, and none once it has taken an Append. */
inline revoke_promises(node) {
#ifdef NO_REVOCATION
  skip
#else
  strike_promises(node)
#endif
}

/* Nothing that was meant for the node's last life counts for its next. */
inline end_life(node) {
  become(node, Following); REMOVE(recovered, node);
#ifndef NO_CONFIRMATION
  strike_promises(node);
#endif
#ifndef NO_LIVES
  REMOVE(delayed_admits, node);
  for (i : 0 .. NODES - 1) { REMOVE(covered[i], node); REMOVE(admitted[i], node) }
#endif
}

/* Replica::learn */
inline learn(node, newer) {
  if
  :: newer > known[node] ->
    known[node] = newer; memory[node].left = 0;
    WHEN(role[node] == Leading, become(node, Following));
    if
    :: !HAS(ROSTER(newer), node) && !HAS(failed, node) ->
      printf("%d leaves\n", node);
      end_life(node); memory[node].left = 1; memory[node].joint = 0; memory[node].generation = newer; sync(node)
    :: else
    fi
  :: else
  fi
}

/* Replica::on_release, which here may come at any time. */
inline erase(node) {
  printf("%d erases its copy\n", node);
  end_life(node); copy_state(memory[node], nothing); memory[node].left = 0;
#ifdef NO_TOMBSTONE
  known[node] = 0;
#endif
  memory[node].generation = known[node]; sync(node)
}

inline recover(node) {
  ADD(recovered, node); memory[node].blank = 0;
  for (i : 0 .. NODES - 1) { REMOVE(covered[i], node); REMOVE(admitted[i], node) }
}

#ifdef NO_FENCE
#define FENCED(state) false
#else
#define FENCED(state) (state.epoch < memory[p].promise)
#endif
#ifdef NO_ORDER
#define IS_NEWER(state) true
#else
#define IS_NEWER(state) (VERSION(state) > VERSION(memory[p]))
#endif
#ifdef NO_ADMISSION
#define ADMITS true
#else
#define ADMITS HAS(admitted[n], p)
#endif

/* Replica::on_append */
inline accept(state, admits) {
  become(p, Following);
  revoke_promises(p); memory[p].left = 0;
  if
  :: IS_NEWER(state) ->
    copy_state(memory[p], state); RAISE(memory[p].promise, state.epoch)
  :: else
  fi;
  WHEN(admits, recover(p));
#ifdef NO_HOLDING
  WHEN(disk[p].sequence != memory[p].sequence || disk[p].epoch != memory[p].epoch, sync(p))
#elif !defined(NO_FOLLOWER_SYNC)
  sync(p)
#endif
}

/* Every message bears its sender's roster. One with a newer roster is all that a stale sender gets. */
inline exchange_rosters() {
  learn(p, known[n]); met = known[p] == known[n]; learn(n, known[p])
}

inline append() {
  printf("%d sends %d.%d.%d to %d\n", n, memory[n].epoch, memory[n].sequence, memory[n].round, p);
  exchange_rosters();
  if
  :: met && !FENCED(memory[n]) && !HAS(failed, p) ->
    accept(memory[n], ADMITS);
#ifdef NO_RECOVERED_COMMITS
    WHEN(HAS(pending, n), count(p); try_commit())
#else
    WHEN(HAS(pending, n) && HAS(recovered, p), count(p); try_commit())
#endif
  :: else
  fi
}

inline win() {
  printf("%d wins epoch %d\n", n, memory[n].promise);
  assert(!HAS(epochs_won, memory[n].promise));
  ADD(epochs_won, memory[n].promise);
  WHEN(memory[n].generation < known[n], memory[n].generation = known[n]; memory[n].joint = 0);
  members = heard[n] & ~recovered & ~BIT(n);
  become(n, Leading); recover(n); admitted[n] = members; write_record();
#ifdef NO_FIRST_COMMIT
  serve()
#endif
}

#ifdef NO_STRICT_EPOCH
#define OUTBIDS (memory[n].promise >= memory[p].promise)
#else
#define OUTBIDS (memory[n].promise > memory[p].promise)
#endif

/* Replica::on_prepare and Replica::on_promise */
inline prepare() {
  printf("%d asks %d for a promise\n", n, p);
  exchange_rosters();
  if
  :: role[n] == Standing && HAS(VOTERS(n), p) && OUTBIDS ->
    if
    :: !HAS(failed, p) ->
      become(p, Following); revoke_promises(p); memory[p].promise = memory[n].promise;
#ifndef NO_PROMISE_SYNC
      sync(p)
#endif
    :: else
    fi;
    count(p);
#ifndef NO_ADOPTION
    WHEN(VERSION(memory[p]) > VERSION(memory[n]), copy_state(memory[n], memory[p]));
#endif
    test_quorum(); WHEN(met, win())
  :: else
  fi
}

inline stand(wanted) {
  printf("%d stands for epoch %d\n", n, wanted);
  revoke_promises(n); become(n, Standing); memory[n].promise = wanted; sync(n); count(n)
}

inline restart(node) {
  REMOVE(unsynced, node); REMOVE(failed, node); end_life(node);
  copy_all(memory[node], disk[node]); known[node] = memory[node].generation;
#ifdef NO_RECOVERY
  ADD(recovered, node)
#endif
}

/* Replica::decide_vouch, at the one of the pair that acts. Epoch 3 and generation 2 stand for its leaps. */
inline vouch() {
  printf("an operator vouches for %d and %d\n", n, p);
  vouched = 1; down = FIRST & ~THIRD;
  for (members : 0 .. NODES - 1) { WHEN(HAS(down, members), restart(members)) };
  become(p, Following); become(n, Following);
  WHEN(!memory[n].marked && !memory[p].marked,
       assert(!WANTS_LOSS || first_epoch_with_mark == 255); first_epoch_with_mark = 255; mark_written = 0);
#ifdef NO_LEAP
  RAISE(memory[n].promise, memory[p].promise); memory[n].promise++;
#else
  memory[n].promise = 3;
#endif
  known[n] = 2; heard[n] = THIRD; win()
}

#ifdef NO_NEWEST_COPY
#define MAY_VOUCH(peer) (VOUCH && !vouched && peer != me && THIRD == (BIT(me) | BIT(peer)))
#else
#define MAY_VOUCH(peer) \
  (VOUCH && !vouched && peer != me && THIRD == (BIT(me) | BIT(peer)) && VERSION(memory[me]) >= VERSION(memory[peer % NODES]))
#endif
#define BAD_BUT_NOT_BLANK(node) (node < NODES && node != me && HAS(bad_disks, node) && !disk[node % NODES].blank)
#define MAY_AGE (restarts < RESTARTS && !GOOD_DISKS && (bad_disks & ~BIT(me)) == 0)
#define MAY_BLANK \
  (restarts < RESTARTS && !GOOD_DISKS && !(BAD_BUT_NOT_BLANK(0) || BAD_BUT_NOT_BLANK(1) || BAD_BUT_NOT_BLANK(2) || \
                            BAD_BUT_NOT_BLANK(3) || BAD_BUT_NOT_BLANK(4) || BAD_BUT_NOT_BLANK(5)))
#define IDLE_LEADER (role[me] == Leading && !HAS(pending, me))
#define MAY_STAND(epoch) \
  (epoch <= EPOCHS && epoch > memory[me].promise && memory[me].present && \
   HAS(CANDIDATES & ROSTER(known[me]) & ~failed, me))
#ifdef ABSENT
#define OFF (blackouts > 0 -> ABSENT : 0)
#else
#define OFF down
#endif
#define REACHES(peer) (peer != me && HAS(VOTERS(me), peer) && (OFF & (BIT(me) | BIT(peer))) == 0)

/* Each step names its node, and sets `n` and `p` for the inlines above. */
#define STEP(guard) :: d_step { guard -> n = me;
#define STEPS_TOWARDS(peer) \
  STEP(REACHES(peer) && role[me] == Leading) p = peer; append() } \
  STEP(REACHES(peer) && role[me] == Standing && !HAS(heard[me], peer)) p = peer; prepare() } \
  STEP(MAY_VOUCH(peer)) p = peer; vouch() } \
  STEP(IDLE_LEADER && HAS(EVERYONE & ~VOTERS(me), peer) && memory[peer % NODES].present) learn(peer % NODES, known[n]) }

proctype node(byte me) {
  do
  STEPS_TOWARDS(0) STEPS_TOWARDS(1) STEPS_TOWARDS(2) STEPS_TOWARDS(3) STEPS_TOWARDS(4) STEPS_TOWARDS(5)
  STEP(memory[me].left && !HAS(failed, me)) erase(n) }
  STEP(MAY_STAND(1)) stand(1) }
  STEP(MAY_STAND(2)) stand(2) }
  STEP(MAY_STAND(3)) stand(3) }
  STEP(HAS(unsynced, me)) sync(n); try_commit() }
  STEP(IDLE_LEADER && (EVERYONE & ~recovered & ~admitted[me]))
    printf("%d begins a heartbeat\n", n);
    begin_commit() }
  STEP(IDLE_LEADER && !mark_written)
    printf("%d writes the mark\n", n);
    mark_written = 1; memory[n].marked = 1;
    if
    :: WORKING -> memory[n].round++; ADD(unsynced, n); begin_commit()
    :: else -> write_record()
    fi }
  STEP(IDLE_LEADER && WORKING && mark_written && memory[me].sequence == 0)
    printf("%d changes the record\n", n);
    write_record() }
  STEP(IDLE_LEADER && !memory[me].joint && HAS(ROSTER(known[me] + 1), me))
    printf("%d begins a change of membership\n", n);
    memory[n].joint = 1;
#ifdef NO_TWO_STEPS
    memory[n].joint = 0; known[n]++; memory[n].generation++;
#endif
    write_record() }
  STEP(IDLE_LEADER && memory[me].joint && HAS(ROSTER(known[me] + 1), me))
    printf("%d finishes the change\n", n);
    memory[n].joint = 0; known[n]++; memory[n].generation++; write_record() }
  STEP(ACTIVES && IDLE_LEADER && me == 0 && !memory[me].stepped_in)
    printf("%d names the standbys as active\n", n);
    memory[n].stepped_in = 1; write_record() }
  STEP(DELAYED && role[me] == Leading && !delayed.present)
    printf("an Append of %d is delayed\n", n);
    copy_state(delayed, memory[n]); delayed_from = n; delayed_admits = admitted[n] }
  STEP(delayed.present && delayed_from != me && known[me] == delayed.generation && !HAS(failed, me))
    printf("the delayed Append reaches %d\n", n);
    p = n; WHEN(!FENCED(delayed), accept(delayed, HAS(delayed_admits, p))) }
  STEP(failures < FAILURES)
    printf("the disk of %d fails\n", n);
    failures++; REMOVE(unsynced, n); become(n, Following); ADD(failed, n) }
  STEP(unopened < UNREADABLE)
    printf("%d restarts, and can't open its disk\n", n);
    unopened++; restart(n); copy_all(memory[n], nothing); memory[n].blank = 1; known[n] = 0; ADD(failed, n) }
  STEP(restarts < RESTARTS)
    printf("%d restarts\n", n);
    restarts++; restart(n) }
  STEP(MAY_BLANK)
    printf("%d restarts with a blank disk\n", n);
    restarts++; ADD(bad_disks, n); copy_all(disk[n], nothing); disk[n].blank = 1; restart(n) }
  STEP(MAY_AGE)
    printf("%d restarts with an old disk\n", n);
    restarts++; ADD(bad_disks, n);
    if
    :: HAS(backup_of, n) -> copy_all(disk[n], backup); copy_all(backup, nothing); backup_of = 0
    :: else -> copy_all(disk[n], nothing); disk[n].present = HAS(FIRST, n)
    fi;
    restart(n) }
  STEP(BACKUPS && backup_of == 0 && restarts < RESTARTS && !disk[me].blank)
    printf("%d is backed up\n", n);
    backup_of = BIT(n); copy_all(backup, disk[n]) }
  STEP(me == 0 && blackouts < BLACKOUTS)
    printf("every node restarts\n");
    blackouts++; for (p : 0 .. NODES - 1) { restart(p) }; skip }
  od
}

/* A node that is to join has accepted its invitation, so its disk is not blank. */
init {
  atomic {
    d_step {
      for (i : 1 .. 63) { size[i] = size[i / 2] + i % 2 };
      for (n : 0 .. NODES - 1) {
        memory[n].present = HAS(FIRST, n); memory[n].round = memory[n].present; sync(n); role[n] = Following
      };
      role[0] = Leading; recovered = FIRST
    };
    run node(0); run node(1); run node(2);
    WHEN(NODES > 3, run node(3)); WHEN(NODES > 4, run node(4)); WHEN(NODES > 5, run node(5))
  }
}
