// Every time-out of the register. They decide when it acts, and never whether a commit is safe.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace harborline::replica {

// A follower probes a leader that has sent nothing for this long. It must exceed a round, and is the slow
// path to a takeover when no client complains.
inline constexpr Duration kSilence = 150ms;
// A leader whose host has proposed nothing for this long is idle. It must exceed a round, and be under
// kSilence.
inline constexpr Duration kIdle = 130ms;
// An idle leader commits a heartbeat this often. Longer sleeps more, and finds its death later.
inline constexpr Duration kPulse = 1s;
// A standby is brought up to date this often. Shorter costs more syncs, and longer a larger patch in a fault.
inline constexpr Duration kStandbyInterval = 3s;
// A follower that takes this long to answer is late, and the standbys are asked too. It must exceed the three
// beats of sleeping nodes that an answer takes, and leave a standby as long before the commit stalls.
inline constexpr Duration kLate = 55ms;
// Where the quickest followers are slow too, it is allowed twice their time, up to this. Longer spares a full
// network more, and leaves a standby less of the lease.
inline constexpr Duration kLatest = 400ms;
// A quorum that takes this much longer than it can is slowed. It must exceed the beats of sleeping nodes.
inline constexpr Duration kSlowedBy = 40ms;
// A large request is allowed longer, or a second standby would get a copy only because the first was long.
inline constexpr Duration kLatePerKilobyte = 100us;
// A standby then stays active for this long.
inline constexpr Duration kLateMemory = 1s;
// A leader polls its followers once a commit has been pending for this long. Shorter sends more messages, and
// longer leaves less time for the answer before scenes are marked.
inline constexpr Duration kPollAfter = 20ms;
// A leader sends a draft this often while a commit waits. Shorter loses less in a crash, and sends more.
inline constexpr Duration kDraftInterval = 110ms;
// A leader whose last commit took this long to be confirmed, even by a poll, is far from its followers. It
// counts on each confirmation for the allowance longer, and so its successor waits that much longer to
// answer. An election over such links takes as long.
inline constexpr Duration kFar = 50ms;
inline constexpr Duration kFarAllowance = 100ms;
// A follower gives up on its leader after this many unanswered probes, this far apart. Fewer end a crash
// sooner, and depose more leaders that were only waiting for a processor.
inline constexpr int kFewestProbes = 4;
inline constexpr Duration kProbeInterval = 10ms;
// A front's alarm counts as this many, since the leader has already left it unanswered for three intervals.
inline constexpr int kProbesInAnAlarm = 2;
// It allows up to this many to a leader that has lately been slow. With a client's wait before them and the
// takeover after, reports must still meet their deadline: a longer stall misses it with or without a
// takeover.
inline constexpr int kMostProbes = 8;
// And this many to a leader that is new, since its successor would be as busy.
inline constexpr int kProbesInWarmUp = 10;
// A leader is new for this long, while it loads its region and works off the reports that waited.
inline constexpr Duration kWarmUp = 300ms;
// How long a slow answer is remembered. Longer spares more takeovers, and slows more of the needed ones.
inline constexpr Duration kDelayMemory = 3s;
// A silence longer than this was a fault, and says nothing of the load.
inline constexpr Duration kLongestDelay = 200ms;
// A deposed leader that is heard from this soon after its first probe was only busy.
inline constexpr Duration kLongestBusySpell = 700ms;
// For this long after that, the region is not handed back, and slow answers are remembered. A takeover costs
// the next leader more than its steady load, so without a calm an overloaded region is passed round for ever.
inline constexpr Duration kCalm = 15s;
// A follower that has heard no leader for this long, and can elect none, counts as stranded. It must exceed a
// takeover.
inline constexpr Duration kStranded = 400ms;
// A leader's lease: it answers vehicles for this long after a quorum last confirmed it. Nothing tells a dead
// leader from one that is cut off, so its successor marks its scenes for as long. Longer gives degraded
// scenes through more of an outage, and marks more scenes for each crash.
inline constexpr Duration kAloneFor = 600ms;
// The successor waits this much longer, for the drift of clocks.
inline constexpr Duration kSurelySilentAfter = kAloneFor + 20ms;
// How often an unanswered request is repeated. Shorter heals sooner, and sends more to dead nodes.
inline constexpr Duration kRetry = 50ms;
// The same for a replica that has backed off. Longer is later to find that a fault is over.
constexpr Duration retry_after(Duration backoff) { return kRetry + std::min<Duration>(backoff / 2, 250ms); }
// A link loses nothing until it breaks, so most repeats only add to the queue that holds the answer up. Each
// waits longer than the last, up to this. Longer is later to find that a member is back.
inline constexpr Duration kLongestReminder = 200ms;
// The same for a follower that has given up. It must be under the three retries for which its word stands.
inline constexpr Duration kLongestDoubt = 2 * kRetry;
// A follower's giving up is sudden for this long. Longer rides out the backlog of a cut that heals, and is
// later to replace a leader with the vote of a member that was away.
inline constexpr Duration kSudden = 2 * kRetry;
// A follower is polled no further than this beyond its last answer. It must exceed any round trip that can
// renew a lease.
inline constexpr Duration kPollWindow = 250ms;
// The wait between the questions of a node that knows no roster, and the longest after a failed candidacy.
inline constexpr Duration kLongestRetry = 400ms;
// A follower that has backed off waits this much longer to probe its leader, and again to replace it. It must
// exceed the spread with which links return after an outage. Longer is later to replace one that died in it.
inline constexpr Duration kMostForbearance = 250ms;
// It also waits while the leader has spoken this lately. Longer allows for a large patch on a full link.
inline constexpr Duration kSpeaksWithin = 700ms;
// How long a follower leaves a takeover to a better placed one. Shorter risks a duel.
inline constexpr Duration kPatience = 100ms;
// The same, for each better placed one that has yet to give up.
inline constexpr Duration kGrace = 2 * kProbeInterval;
// Restarted members that lack one of their number wait this long for a silent node that may know of a vouch.
// Longer allows for a slower network, and delays a restart that lacks both a member and a spare.
inline constexpr Duration kConsultFor = 1s;
// A bare majority of restarted members waits this long for another, with which it needs no probation. Longer
// spares more probations when nodes start unevenly, and serves nobody meanwhile.
inline constexpr Duration kAwaitMembers = 2s;
// A candidate that has only such a majority then gives up. It must exceed an election on the slowest disks.
inline constexpr Duration kLongestCandidacy = 5s;
// How often a question to the panel is repeated, and for how long after it an answer shows who is there. The
// second must exceed a first link and a slow sync, and be less than a vouch takes.
inline constexpr Duration kPanelRetry = 400ms;
inline constexpr Duration kAnswerStands = 2500ms;
// A write or commit that takes this long is stalled: at 250 ms from the last commit, scenes lose their trust.
inline constexpr Duration kStall = 100ms;
// A flag's commit is confirmed by a second only if it took less than this, and it waits as long to be
// published. Longer guards it on slower disks, and marks their scenes, since no lease is renewed until the
// flag is shown.
inline constexpr Duration kConfirmWithin = 40ms;
// A disk counts as slow for this long after a stalled write.
inline constexpr Duration kSlowDiskMemory = 2s;
// A leader steps aside after this many stalled writes. At one, every hiccup would cost an epoch.
inline constexpr int kStallsToStepAside = 3;
// A leader holds proposals back for at most this long while it hands over.
inline constexpr Duration kHandover = 80ms;
// A node must have kept up for this long before it is given more. Shorter rebalances sooner, and flaps more.
inline constexpr Duration kSteady = 2s;
// A sound member keeps its seat for this long while another answers but is not steady. Longer rides out more
// passing trouble, and leaves a region badly spread for longer.
inline constexpr Duration kSettling = 5s;
// A member that is absent for this long is replaced. Shorter restores its copy sooner, and moves whole
// regions for a reboot.
inline constexpr Duration kAbsence = 30s;
// One whose link holds stays for as long as its request would take at this pace, which is 100 kbit/s. Longer
// allows for narrower links, and is later to replace a member that hangs.
inline constexpr Duration kSlowestPerKilobyte = 80ms;
// Slices that nobody has asked for or sent for this long are forgotten. Longer resumes a copy after a longer
// outage, and costs memory.
inline constexpr Duration kSlicesKept = 30s;
// The longest wait for one slice. Longer allows for narrower links, and lets a sender that hangs keep other
// regions waiting.
inline constexpr Duration kLongestSliceWait = 10s;
// How often a leader compares its members with the preferred nodes, and invites one more.
inline constexpr Duration kPlanInterval = 300ms;
// A region counts as served for this long after a commit.
inline constexpr Duration kServed = 500ms;
// How long a vouch waits to learn which disks are within reach. One that answers later is discarded.
inline constexpr Duration kVouchWait = 1s;

}  // namespace harborline::replica
