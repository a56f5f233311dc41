/*
 * Frame numbers within one epoch: host::Lender and host::StandIns. register.pml shows that an epoch has one
 * leader, and no two epochs share a number.
 *
 * Claims: no number is used twice, by the leader or by any life of a follower. The leader's numbers rise. Once
 * it hears again from a follower that has stood in, they are above all that the follower used.
 *
 * A follower may stand in at any time, so no claim rests on a time-out. Any message that was ever sent may be
 * delivered at any time, past restarts too, any number of times or never.
 */

/* verify: -DRESTARTS=2 */

/* safeguard: NO_ECHO */
/* safeguard: NO_SINGLE_ANSWER */
/* safeguard: NO_FORGETTING -DRESTARTS=1 */
/* safeguard: NO_FRESH_BLOCK */
/* safeguard: NO_OVERTAKING */

#ifndef RESTARTS
#define RESTARTS 0
#endif
#define BLOCKS 6
#define NONCES 4 /* Numbered from 1. 0 is none. */
#define BIT(index) (1 << (index))

/* The leader's book. A block has one number here, since one counter gives out the rest. */
byte own, next = 1, lent_nonce[2], lent_block[2];
bit own_used;

/* The followers. Block 0 is never lent, so it stands for no loan. */
byte asking[2], loan[2], old_disk[2];
bit loan_used[2];

/* The network: who has asked with each nonce, and the blocks that it has been answered with. */
byte nonces, asker[NONCES + 1], answers[NONCES + 1];

byte restarts, used, highest_used_by[2];

inline cut_frame(block) {
  assert((used & BIT(block)) == 0);
  used = used | BIT(block)
}

inline take_next_block() {
#ifdef NO_FRESH_BLOCK
  own++; next = (next > own -> next : own + 1);
#else
  own = next; next++;
#endif
  own_used = 0
}

/* Lender::lend */
inline lend(nonce, follower) {
  if
  :: lent_nonce[follower] == nonce
  :: else ->
    if
#ifndef NO_OVERTAKING
    :: lent_block[follower] > own -> take_next_block()
#endif
    :: else
    fi;
    assert(highest_used_by[follower] <= own);
    lent_nonce[follower] = nonce; lent_block[follower] = next; next++
  fi;
  answers[nonce] = answers[nonce] | BIT(lent_block[follower])
}

#define BORROW(nonce) :: d_step { nonce <= nonces && next + 1 < BLOCKS -> lend(nonce, asker[nonce]) }

active proctype leader() {
  do
  :: d_step { !own_used -> cut_frame(own); own_used = 1 }
  :: d_step { next < BLOCKS -> take_next_block() }
  BORROW(1) BORROW(2) BORROW(3) BORROW(4)
  od
}

#ifdef NO_ECHO
#define ECHOES(nonce) (asking[me] != 0)
#else
#define ECHOES(nonce) (asking[me] == nonce)
#endif
#ifdef NO_SINGLE_ANSWER
#define STILL_ASKING asking[me]
#else
#define STILL_ASKING 0
#endif
#ifdef NO_FORGETTING
#define LOAN_AT_START old_disk[me]
#else
#define LOAN_AT_START 0
#endif

/* StandIns::on_loan */
#define LOAN(nonce, block) \
  :: d_step { asker[nonce] == me && (answers[nonce] & BIT(block)) && ECHOES(nonce) -> \
       loan[me] = block; old_disk[me] = block; loan_used[me] = 0; asking[me] = STILL_ASKING }
#define LOANS(nonce) LOAN(nonce, 1) LOAN(nonce, 2) LOAN(nonce, 3) LOAN(nonce, 4) LOAN(nonce, 5)

proctype follower(byte me) {
  do
  :: d_step { asking[me] == 0 && nonces < NONCES -> nonces++; asking[me] = nonces; asker[nonces] = me }
  LOANS(1) LOANS(2) LOANS(3) LOANS(4)
  :: d_step { loan[me] != 0 && !loan_used[me] ->
       cut_frame(loan[me]); loan_used[me] = 1;
       highest_used_by[me] = (loan[me] > highest_used_by[me] -> loan[me] : highest_used_by[me]) }
  :: d_step { restarts < RESTARTS -> restarts++; asking[me] = 0; loan[me] = LOAN_AT_START; loan_used[me] = 0 }
  od
}

init {
  atomic { run follower(0); run follower(1) }
}
