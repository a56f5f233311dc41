/*
 * The fenced register of src/service/replica: commits, takeover, recovery and successive replacements.
 *
 * Claims: an epoch has at most one leader, a generation has one roster, and once a value has been served no
 * later epoch serves a state without it. One write, the mark, stands for any value.
 *
 * Any replica may stand at any time, so no claim rests on a time-out. A message is lost, delivered at once, or
 * delayed for any time, past restarts too, and then delivered any number of times. A node may restart with
 * its own disk, an old one or a blank one. At most one disk is bad at a time, or else all bad ones are blank.
 *
 * Left out: patches (an Append has the whole state), regions of one or two members, and vouching.
 */

/* verify: -DEPOCHS=3 */
/* verify: -DEPOCHS=2 -DRESTARTS=2 */
/* verify: -DRESTARTS=2 -DBACKUPS=1 */
/* verify: -DRESTARTS=2 -DDELAYED=Append */
/* verify: -DRESTARTS=2 -DDELAYED=Ack */
/* verify: -DRESTARTS=2 -DDELAYED=Prepare */
/* verify: -DRESTARTS=2 -DDELAYED=Promise */
/* verify: -DRESTARTS=2 -DDELAYED=Answer */
/* verify: -DREPLACEMENTS=1 -DRESTARTS=2 */
/* verify: -DREPLACEMENTS=2 -DRESTARTS=1 */
/* verify: -DREPLACEMENTS=2 -DEPOCHS=2 */
/* deep: -DEPOCHS=2 -DRESTARTS=4 */
/* deep: -DREPLACEMENTS=1 -DRESTARTS=1 -DEPOCHS=2 */
/* deep: -DREPLACEMENTS=1 -DRESTARTS=1 -DBACKUPS=1 */
/* deep: -DREPLACEMENTS=1 -DRESTARTS=1 -DDELAYED=Append */
/* deep: -DREPLACEMENTS=1 -DRESTARTS=1 -DDELAYED=Ack */
/* deep: -DREPLACEMENTS=1 -DRESTARTS=1 -DDELAYED=Answer */
/* deep: -DREPLACEMENTS=2 -DRESTARTS=1 -DSECOND_JOINER=4 */

/* safeguard: NO_FENCE */
/* safeguard: NO_ORDER -DDELAYED=Append */
/* safeguard: NO_STRICT_EPOCH */
/* safeguard: NO_ADOPTION */
/* safeguard: NO_FIRST_COMMIT -DEPOCHS=3 */
/* safeguard: NO_LEADER_SYNC -DRESTARTS=2 */
/* safeguard: NO_FOLLOWER_SYNC -DRESTARTS=2 */
/* safeguard: NO_PROMISE_SYNC -DRESTARTS=2 */
/* safeguard: NO_RECOVERY -DRESTARTS=1 */
/* safeguard: NO_HEARING_BOTH -DRESTARTS=1 */
/* safeguard: NO_RECOVERED_PROMISE -DRESTARTS=1 */
/* safeguard: NO_BLANK_COUNT -DRESTARTS=2 */
/* safeguard: NO_ECHO -DRESTARTS=2 -DDELAYED=Answer */
/* safeguard: NO_TWO_STEPS -DREPLACEMENTS=1 -DRESTARTS=1 */
/* safeguard: NO_SURVIVORS_ONLY -DREPLACEMENTS=1 -DRESTARTS=1 */
/* safeguard: NO_ASKING_THE_LEAVER -DREPLACEMENTS=1 -DRESTARTS=1 */
/* safeguard: NO_ASKING_THE_NEWCOMER -DREPLACEMENTS=1 -DRESTARTS=1 */
/* safeguard: NO_ADMISSION -DREPLACEMENTS=1 -DRESTARTS=2 */
/* safeguard: NO_NEW_SEAT -DREPLACEMENTS=2 -DRESTARTS=1 */
/* safeguard: NO_TOMBSTONE -DREPLACEMENTS=2 -DRESTARTS=1 */

#ifndef EPOCHS
#define EPOCHS 1 /* The highest epoch. Node 0 leads epoch 0. */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef REPLACEMENTS
#define REPLACEMENTS 0 /* Node 3 joins first, and then SECOND_JOINER. */
#endif
#ifndef SECOND_JOINER
#define SECOND_JOINER 2 /* 2 is a founder that returns, and 4 is a stranger. */
#endif
#ifndef DELAYED
#define DELAYED 0 /* The kind of message that may be delayed, one at a time. */
#endif
#ifndef BACKUPS
#define BACKUPS 0 /* Whether an old disk may date from any moment, and not only from the first. */
#endif

#define NODES (REPLACEMENTS == 0 -> 3 : (REPLACEMENTS == 2 && SECOND_JOINER == 4 -> 5 : 4))
#define NOBODY 7
#define BIT(node) (1 << (node))
#define SEATED(node, generation) ((roster[generation] & BIT(node)) != 0)
#ifdef NO_NEW_SEAT
#define SINCE(node, generation) (node == 3 -> 1 : 0)
#else
#define SINCE(node, generation) (generation == 2 && node == SECOND_JOINER -> 2 : (node == 3 -> 1 : 0))
#endif
#define SAME_SEAT(node, one, other) \
  (SEATED(node, one) && SEATED(node, other) && SINCE(node, one) == SINCE(node, other))
#define VERSION(state) (state.present * 256 + state.epoch * 16 + state.sequence)
#define VOTES(node) (role[node] == Following || role[node] == Standing || role[node] == Leading)
#ifdef NO_SURVIVORS_ONLY
#define VOTER(node, state) SEATED(node, state.generation)
#else
#define VOTER(node, state) (SEATED(node, state.generation) && state.leaving != node)
#endif

mtype = { Out, Recovering, Following, Standing, Leading };
mtype = { Append, Ack, Prepare, Promise, Inquiry, Answer, Unseated };

typedef Stored {
  unsigned promise : 3;
  unsigned epoch : 3;
  unsigned sequence : 4;
  unsigned generation : 2;
  unsigned leaving : 3 = NOBODY;
  bit present; /* It has a copy of the state. */
  bit marked;
  bit blank
}

typedef Message {
  mtype kind;
  unsigned from : 3;
  unsigned to : 3;
  unsigned known : 2; /* The sender's newest roster. */
  unsigned settled : 2;
  bit outdated; /* It bears a random number that the asker has since replaced. */
  Stored state
}

Stored memory[5], disk[5], found[5], backup, nothing;
Message message, delayed, no_message;
mtype role[5];
byte roster[3], known[5], heard[5], blanks[5];
bit pending[5], committed[5], admitted[5];

/* The adversary's budget, and the history that the claims are about. */
byte restarts, bad_disks, backup_of = NOBODY, epochs_won = 1;
bit mark_written;
byte first_epoch_with_mark = 255, last_epoch_without_mark;

byte n, other;

inline copy_state(target, source) {
  target.epoch = source.epoch; target.sequence = source.sequence; target.generation = source.generation;
  target.leaving = source.leaving; target.present = source.present; target.marked = source.marked
}

inline copy_all(target, source) {
  copy_state(target, source); target.promise = source.promise; target.blank = source.blank
}

inline copy_message(target, source) {
  target.kind = source.kind; target.from = source.from; target.to = source.to; target.known = source.known;
  target.settled = source.settled; target.outdated = source.outdated; copy_all(target.state, source.state)
}

inline raise(target, value) {
  target = (value > target -> value : target)
}

/* A crash before a sync is as if the step had not been taken, so a step and its sync are one. */
inline sync() {
  memory[n].blank = 0; copy_all(disk[n], memory[n])
}

inline become(next) {
  role[n] = next; pending[n] = 0; heard[n] = 0; blanks[n] = 0; admitted[n] = 0; copy_all(found[n], nothing);
  if
  :: (delayed.kind == Inquiry || delayed.kind == Prepare) && delayed.from == n -> delayed.outdated = 1
  :: (delayed.kind == Answer || delayed.kind == Promise) && delayed.to == n -> delayed.outdated = 1
  :: else
  fi
}

inline send(what, receiver) {
  message.to = receiver; message.kind = what; message.from = n; message.known = known[n]
}

inline drop() {
  copy_message(message, no_message)
}

inline serve() {
  if
  :: memory[n].marked && memory[n].epoch < first_epoch_with_mark -> first_epoch_with_mark = memory[n].epoch
  :: !memory[n].marked -> raise(last_epoch_without_mark, memory[n].epoch)
  :: else
  fi;
  assert(last_epoch_without_mark <= first_epoch_with_mark)
}

inline write() {
  memory[n].sequence = (memory[n].epoch == memory[n].promise -> memory[n].sequence + 1 : 0);
  memory[n].epoch = memory[n].promise; pending[n] = 1;
#ifndef NO_LEADER_SYNC
  sync()
#endif
}

inline adopt(source) {
  if
  :: memory[n].generation != source.generation -> committed[n] = 0
  :: else
  fi;
  copy_state(memory[n], source); raise(memory[n].promise, source.epoch)
}

inline finish_replacement() {
  other = (roster[memory[n].generation] & ~BIT(memory[n].leaving)) |
          BIT((memory[n].generation == 0 -> 3 : SECOND_JOINER));
  memory[n].generation++; memory[n].leaving = NOBODY; raise(known[n], memory[n].generation); committed[n] = 0;
  assert(roster[memory[n].generation] == 0 || roster[memory[n].generation] == other);
  roster[memory[n].generation] = other
}

/* Replica::learn and Replica::leave */
inline learn() {
  other = known[n]; known[n] = message.known;
  if
  :: !SEATED(n, known[n]) ->
    become(Out); committed[n] = 0;
    if
    :: memory[n].present ->
      copy_state(memory[n], nothing); bad_disks = bad_disks & ~BIT(n);
#ifdef NO_TOMBSTONE
      known[n] = 0;
#endif
      memory[n].generation = known[n]; sync()
    :: else
    fi
  :: SEATED(n, known[n]) && (!SAME_SEAT(n, other, known[n]) || role[n] == Recovering) -> become(Recovering)
  :: else
  fi
}

inline on_append() {
  if
#ifndef NO_FENCE
  :: message.state.epoch < memory[n].promise -> drop()
#endif
  :: else ->
    become(Following);
    if
#ifndef NO_ORDER
    :: VERSION(message.state) <= VERSION(memory[n])
#endif
    :: else ->
      adopt(message.state);
#ifndef NO_FOLLOWER_SYNC
      sync()
#endif
    fi;
    copy_state(message.state, memory[n]); send(Ack, message.from)
  fi
}

inline on_ack() {
  if
  :: role[n] == Leading && VOTER(message.from, memory[n]) && VERSION(message.state) == VERSION(memory[n]) ->
    printf("%d commits %d.%d\n", n, memory[n].epoch, memory[n].sequence);
    pending[n] = 0; committed[n] = memory[n].generation > 0; serve()
  :: else
  fi;
  drop()
}

#ifdef NO_STRICT_EPOCH
#define OUTBIDS(epoch, promised) (epoch >= promised)
#else
#define OUTBIDS(epoch, promised) (epoch > promised)
#endif

inline on_prepare() {
  if
  :: VOTER(message.from, memory[n]) && VOTER(n, memory[n]) && OUTBIDS(message.state.promise, memory[n].promise) ->
    become(Following); memory[n].promise = message.state.promise;
#ifndef NO_PROMISE_SYNC
    sync();
#endif
    copy_state(message.state, memory[n]); send(Promise, message.from)
  :: else -> drop()
  fi
}

inline on_promise() {
  if
  :: role[n] == Standing && VOTER(message.from, memory[n]) ->
    printf("%d wins epoch %d\n", n, memory[n].promise);
    assert((epochs_won & BIT(memory[n].promise)) == 0);
    epochs_won = epochs_won | BIT(memory[n].promise);
    if
#ifndef NO_ADOPTION
    :: VERSION(message.state) > VERSION(memory[n]) -> adopt(message.state)
#endif
    :: else
    fi;
    become(Leading); write();
#ifdef NO_FIRST_COMMIT
    serve()
#endif
  :: else
  fi;
  drop()
}

/* Replica::settled */
#define KNOWS_IT_SETTLED \
  (committed[n] || SINCE(n, memory[n].generation) == memory[n].generation || memory[n].leaving != NOBODY)
#define SETTLED (!memory[n].present -> 0 : (KNOWS_IT_SETTLED -> memory[n].generation : memory[n].generation - 1))

#if defined(NO_HEARING_BOTH)
#define HEARD_ENOUGH true
#elif defined(NO_ASKING_THE_LEAVER)
#define HEARD_ENOUGH ((roster[known[n]] & ~(heard[n] | BIT(n) | BIT(found[n].leaving))) == 0)
#else
#define HEARD_ENOUGH ((heard[n] | BIT(n)) == roster[known[n]])
#endif
#ifdef NO_BLANK_COUNT
#define FEW_BLANKS true
#else
#define FEW_BLANKS (blanks[n] + memory[n].blank < 2)
#endif
#ifdef NO_ADMISSION
#define ADMITTED true
#else
#define ADMITTED (admitted[n] || SETTLED >= SINCE(n, known[n]))
#endif

/* Replica::on_answer, Replica::obstacle and Replica::advance_recovery */
inline on_answer() {
  heard[n] = heard[n] | BIT(message.from);
  blanks[n] = blanks[n] + message.state.blank;
  admitted[n] = admitted[n] || message.settled >= SINCE(n, known[n]);
  raise(found[n].promise, message.state.promise);
  if
  :: VERSION(memory[n]) > VERSION(found[n]) -> copy_state(found[n], memory[n])
  :: else
  fi;
  if
  :: message.state.present && VERSION(message.state) > VERSION(found[n]) -> copy_state(found[n], message.state)
  :: else
  fi;
  if
  :: !HEARD_ENOUGH
  :: HEARD_ENOUGH && FEW_BLANKS && ADMITTED && found[n].present && found[n].generation + 1 >= known[n] &&
     SAME_SEAT(n, found[n].generation, known[n]) ->
    printf("%d recovers %d.%d\n", n, found[n].epoch, found[n].sequence);
    adopt(found[n]);
#ifndef NO_RECOVERED_PROMISE
    raise(memory[n].promise, found[n].promise);
#endif
    sync(); bad_disks = bad_disks & ~BIT(n); become(Following)
  :: else -> become(Recovering)
  fi;
  drop()
}

#ifdef NO_ECHO
#define FRESH true
#else
#define FRESH (!message.outdated)
#endif
#define FROM_SEAT (VOTES(n) && SAME_SEAT(message.from, message.known, known[n]))

/* Replica::receive. It leaves the reply, if there is one, in `message`. */
inline receive() {
  n = message.to;
  printf("%e from %d reaches %d\n", message.kind, message.from, n);
  if
#ifdef NO_ASKING_THE_NEWCOMER
  :: message.known > known[n] && (role[n] != Recovering || !memory[n].present) ->
#else
  :: message.known > known[n] ->
#endif
    message.outdated = message.outdated || message.kind == Answer; learn()
  :: else
  fi;
  if
  :: message.kind == Inquiry -> copy_all(message.state, memory[n]); message.settled = SETTLED; send(Answer, message.from)
  :: message.kind == Answer && FRESH && role[n] == Recovering &&
     (roster[known[n]] & ~heard[n] & BIT(message.from)) -> on_answer()
  :: message.kind == Append && FROM_SEAT -> on_append()
  :: message.kind == Ack && FROM_SEAT -> on_ack()
  :: message.kind == Prepare && FROM_SEAT -> on_prepare()
  :: message.kind == Promise && FRESH && FROM_SEAT -> on_promise()
  :: else -> drop()
  fi
}

inline restart() {
  restarts++; copy_all(memory[n], disk[n]); known[n] = memory[n].generation; committed[n] = 0;
  if
#ifdef NO_RECOVERY
  :: memory[n].present -> become(Following)
#else
  :: memory[n].present -> become(Recovering)
#endif
  :: !memory[n].present && memory[n].blank && SEATED(n, 0) -> become(Recovering)
  :: else -> become(Out)
  fi
}

#define BAD_BUT_NOT_BLANK(node) (node != me && (bad_disks & BIT(node)) && !disk[node].blank)
#define MAY_AGE (restarts < RESTARTS && (bad_disks & ~BIT(me)) == 0)
#define MAY_BLANK \
  (restarts < RESTARTS && !(BAD_BUT_NOT_BLANK(0) || BAD_BUT_NOT_BLANK(1) || BAD_BUT_NOT_BLANK(2) || \
                            BAD_BUT_NOT_BLANK(3) || BAD_BUT_NOT_BLANK(4)))
#define IDLE_LEADER (role[me] == Leading && !pending[me])
#define MAY_REPLACE \
  (IDLE_LEADER && memory[me].leaving == NOBODY && memory[me].generation < REPLACEMENTS && \
   (memory[me].generation == 0 || !SEATED(SECOND_JOINER, 1)))

/* Nodes 1 and 2 start alike, so the first leader need try to replace only one of them. */
#define MIRRORS_NODE_2(peer) (peer == 1 && memory[me].epoch == 0 && memory[me].generation == 0)

/* Each step names its node, and sets `n` for the inlines above. */
#define STEP(guard) :: d_step { guard -> n = me;
#define STEPS_TOWARDS(peer) \
  STEP(peer != me && role[me] == Leading && VOTER(peer, memory[me])) \
    copy_state(message.state, memory[n]); send(Append, peer) } \
  STEP(peer != me && role[me] == Standing && VOTER(peer, memory[me])) \
    message.state.promise = memory[n].promise; send(Prepare, peer) } \
  STEP(peer != me && role[me] == Recovering && (roster[known[me]] & ~heard[me] & BIT(peer))) \
    send(Inquiry, peer) } \
  STEP(VOTES(peer) && known[me] > known[peer] && !SAME_SEAT(peer, known[peer], known[me])) \
    send(Unseated, peer) } \
  STEP(peer != me && MAY_REPLACE && SEATED(peer, memory[me].generation) && !MIRRORS_NODE_2(peer)) \
    begin_replacement(peer) }
#define MAY_STAND(epoch) (epoch <= EPOCHS && epoch > memory[me].promise && VOTES(me) && VOTER(me, memory[me]))

inline stand(wanted) {
  printf("%d stands for epoch %d\n", n, wanted);
  become(Standing); memory[n].promise = wanted;
  sync()
}

inline begin_replacement(peer) {
  printf("%d begins to replace %d\n", n, peer);
  memory[n].leaving = peer;
#ifdef NO_TWO_STEPS
  finish_replacement();
#endif
  write()
}

proctype node(byte me) {
  do
  :: atomic {
       if
       STEPS_TOWARDS(0) STEPS_TOWARDS(1) STEPS_TOWARDS(2) STEPS_TOWARDS(3) STEPS_TOWARDS(4)
       STEP(MAY_STAND(1)) stand(1) }
       STEP(MAY_STAND(2)) stand(2) }
       STEP(MAY_STAND(3)) stand(3) }
       STEP(IDLE_LEADER && !mark_written)
         printf("%d writes the mark\n", n);
         mark_written = 1; memory[n].marked = 1; write() }
       STEP(IDLE_LEADER && memory[me].leaving != NOBODY)
         printf("%d finishes replacing %d\n", n, memory[n].leaving);
         finish_replacement(); write() }
       STEP(restarts < RESTARTS && role[me] != Out)
         printf("%d restarts\n", n);
         restart() }
       STEP(MAY_BLANK)
         printf("%d restarts with a blank disk\n", n);
         bad_disks = bad_disks | BIT(n); copy_all(disk[n], nothing); disk[n].blank = 1; restart() }
       STEP(MAY_AGE)
         printf("%d restarts with an old disk\n", n);
         bad_disks = bad_disks | BIT(n);
         if
         :: backup_of == n -> copy_all(disk[n], backup); copy_all(backup, nothing); backup_of = NOBODY
         :: else -> copy_all(disk[n], nothing); disk[n].present = SEATED(n, 0)
         fi;
         restart() }
       STEP(BACKUPS && backup_of == NOBODY && restarts < RESTARTS && !disk[me].blank)
         printf("%d is backed up\n", n);
         backup_of = n; copy_all(backup, disk[n]) }
       STEP(delayed.kind != 0 && delayed.to == me) copy_message(message, delayed) }
       fi;
       /* Losing a request is the same as not sending it. */
       do
       :: d_step { message.kind == 0 -> n = 0; other = 0 }; break
       :: d_step { message.kind != 0 -> receive() }
       :: d_step { message.kind == Ack || message.kind == Promise -> drop() }
       :: d_step { message.kind != 0 && message.kind == DELAYED ->
            printf("%e from %d to %d is delayed\n", message.kind, message.from, message.to);
            copy_message(delayed, message); drop() }
       od
     }
  od
}

/* A node that is to join has accepted its invitation, so its disk is not blank. */
init {
  atomic {
    roster[0] = BIT(0) | BIT(1) | BIT(2);
    for (n : 0 .. NODES - 1) {
      memory[n].present = SEATED(n, 0); sync(); role[n] = (SEATED(n, 0) -> Following : Out); run node(n)
    }
    role[0] = Leading; n = 0
  }
}
