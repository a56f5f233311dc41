/*
 * How long a member may answer vehicles without a quorum: host::StandIns and host::Leadership.
 *
 * Claim: while the first leader or its follower may answer alone, the latest leader knows that it may, and so
 * marks its scenes if that member is silent. Nothing tells a dead member from one that is cut off.
 *
 * Clocks tick together: kSurelySilentAfter has the allowance for their drift. A check-in and a lease may each
 * take any time, or never arrive. register.pml shows that no commit which began after a takeover completes.
 */

/* verify: */

/* safeguard: NO_EARLY_START */
/* safeguard: NO_NONCE */
/* safeguard: NO_COMMIT_BOUND */
/* safeguard: NO_ANSWER_BOUND */
/* safeguard: NO_SENDING_TIME */
/* safeguard: NO_FRESH_WAIT */
/* safeguard: NO_STANDBY_ACK */

#define TICKS 6
#define ALONE 2 /* kAloneFor */
#define NONE 255
#define MIN(one, other) (one < other -> one : other)

byte now;

/* The first leader. It began its last commit, and last had the follower's answer, at these times. */
byte committed, pending = NONE, last_well;
bit may_be_active = 1, told_standby;

/* The follower. A check-in's nonce is its time. */
byte checked_in = NONE, until;
bit standby;

/* The network. */
byte asked = NONE, lease_for = NONE, lease_lasts;

/* The heir, which neither of them hears. */
byte took_over = NONE, heard_leader;

#ifdef NO_FRESH_WAIT
#define HEIR_WAITS_UNTIL (heard_leader + ALONE)
#else
#define HEIR_WAITS_UNTIL (took_over + ALONE)
#endif
#ifdef NO_COMMIT_BOUND
#define LEASE_FROM last_well
#elif defined(NO_ANSWER_BOUND)
#define LEASE_FROM committed
#else
#define LEASE_FROM MIN(last_well, committed)
#endif
#define FOLLOWER_ANSWERS (now < until && !standby)
#define LEADER_ANSWERS (now < committed + ALONE)

active proctype region() {
  do
  :: d_step { now < TICKS -> now++ }
  :: d_step { pending == NONE && took_over == NONE -> pending = now }
  :: d_step {
       pending != NONE ->
#ifdef NO_SENDING_TIME
       committed = now;
#else
       committed = pending;
#endif
       pending = NONE }
  :: d_step { last_well = now }
  :: d_step { checked_in = now; asked = now }
  :: d_step { /* Leadership::on_check_in */
       asked != NONE && !told_standby && LEASE_FROM + ALONE > now ->
       lease_for = asked; lease_lasts = LEASE_FROM + ALONE - now; asked = NONE }
  :: d_step { /* StandIns::on_lease */
#ifdef NO_NONCE
       lease_for != NONE ->
#else
       lease_for != NONE && lease_for == checked_in ->
#endif
#ifdef NO_EARLY_START
       until = now + lease_lasts;
#else
       until = checked_in + lease_lasts;
#endif
       lease_for = NONE }
  :: d_step { told_standby = 1 }
  :: d_step { told_standby -> standby = 1 }
#ifdef NO_STANDBY_ACK
  :: d_step { told_standby -> may_be_active = 0 }
#else
  :: d_step { standby -> may_be_active = 0 }
#endif
  :: d_step { took_over == NONE -> heard_leader = now }
  :: d_step { took_over == NONE -> took_over = now }
  :: d_step {
       took_over == NONE -> assert(!FOLLOWER_ANSWERS || may_be_active && now < last_well + ALONE) }
  :: d_step { took_over != NONE -> assert(!FOLLOWER_ANSWERS && !LEADER_ANSWERS || now < HEIR_WAITS_UNTIL) }
  od
}
