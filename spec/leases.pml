/*
 * What a leader may do once a quorum no longer confirms it, and what its successor must: host::Leadership.
 *
 * Claims: while the first leader may answer vehicles, its heir marks its scenes. While it may tell its neighbours
 * that they have all of the region's reports, its heir answers none. Nothing tells a dead leader from one that is
 * cut off. After a vouch the first claim holds too, unless those beyond reach were a quorum.
 *
 * Clocks tick together: kSurelySilentAfter has the allowance for their drift. A question, which is an Append or a
 * poll, and its answer may each take any time, or never arrive. The voter is the member that the leader's quorum
 * and the heir's have in common, as register.pml shows one to be. It may restart, and forget what it heard.
 */

/* verify: */
/* verify: -DVOUCH=1 */

/* safeguard: NO_SENDING_TIME */
/* safeguard: NO_VOTERS_WORD */
/* safeguard: NO_LONG_MEMORY */
/* safeguard: NO_DOUBT_AT_START */
/* safeguard: NO_WORD_OF_DISTANCE */
/* safeguard: NO_FRESH_WAIT -DVOUCH=1 */

#ifndef VOUCH
#define VOUCH 0
#endif
#define TICKS 8
#define ATTEST 1 /* kAttestFor */
#define FAR 1    /* kFarAllowance */
#define ALONE 3  /* kAloneFor */
#define NONE 255
#define MAX(one, other) (one > other -> one : other)
#ifdef NO_LONG_MEMORY
#define TOLD_FOR (ALONE - 1)
#else
#define TOLD_FOR ALONE
#endif

byte now = 1;

/* The first leader. */
byte asked = NONE, confirmed, attests_from;
bit far, stopped;

/* The voter. */
byte heard;
bit answered, promised;

/* The heir, which the first leader may never hear. */
byte led_until;
bit leads, knows_stopped;

active proctype region() {
  do
  :: d_step { now < TICKS -> now++ }
  :: d_step { asked = now; far = 0; answered = 0 }
  :: d_step { asked = now; far = 1; answered = 0 }
  :: d_step { /* Replica::note_question */
       asked != NONE && !promised -> answered = 1;
#ifdef NO_WORD_OF_DISTANCE
       heard = now
#else
       heard = MAX(heard, now + far * FAR)
#endif
     }
  :: d_step { /* Replica::confirm */
       answered ->
#ifdef NO_SENDING_TIME
       asked = now;
#endif
       confirmed = asked; attests_from = MAX(attests_from, asked + far * FAR); asked = NONE; answered = 0 }
#ifdef NO_DOUBT_AT_START
  :: d_step { heard = 0 }
#else
  :: d_step { heard = now + FAR } /* Replica::last_append_of */
#endif
  :: d_step { /* Replica::on_promise */
       !promised -> promised = 1;
#ifndef NO_VOTERS_WORD
       led_until = (now < heard + TOLD_FOR -> heard : 0)
#endif
     }
  :: d_step { /* Replica::decide_vouch asks for no promise. */
       VOUCH && !promised -> promised = 1;
#ifndef NO_FRESH_WAIT
       led_until = now
#endif
     }
  :: d_step { promised -> leads = 1 }
  :: d_step { promised -> stopped = 1 }
  :: d_step { stopped -> knows_stopped = 1 }
  :: d_step {
       leads && !stopped ->
       assert(now >= confirmed + ALONE || now < led_until + ALONE && !knows_stopped);
       assert(VOUCH || now >= attests_from + ATTEST || now < led_until + ATTEST && !knows_stopped) }
  od
}
