#pragma once

#include <cstddef>

#include "base/time.h"

namespace harborline::custody {

// Shorter mends a lost transfer sooner, and repeats more of those whose receipt only waits for a sync.
inline constexpr Duration kResendAfter = 200ms;
// Transfers in flight to one region. More drain a start-up's backlog in fewer commits, but fill the link.
inline constexpr std::size_t kWindow = 512;
// The window while a region isn't answering. More recover faster, but load a link that leads nowhere.
inline constexpr std::size_t kProbeWindow = 8;
// Claims in one notice. The rest go in further letters.
inline constexpr int kMaxClaims = 256;
// How long a region remembers where a dossier went. Longer rides out more of a home's outage, but makes
// longer chains of forwarding.
inline constexpr Duration kRememberFor = 3s;
// And for how many dossiers. Past it, forwarding goes by the home.
inline constexpr std::size_t kMaxRemembered = 4096;
// A home answers a notice with its next sync, so a repeat any sooner would be needless. Longer leaves a
// pointer stale for longer after a lost notice.
inline constexpr Duration kRenoticeAfter = 1s;
// Between a home's reminders to the holders of flagged dossiers, and theirs to it. Shorter finds a rollback
// sooner.
inline constexpr Duration kRemindEvery = 2s;
// A home looks for a dossier that a message has missed for this long, and asks again as often. Shorter finds
// a lost one sooner, and asks about more that were only on their way.
inline constexpr Duration kSearchAfter = 1s;
// It gives up a stage of the search after this long, until another message misses the dossier.
inline constexpr Duration kSearchStageLasts = 2500ms;

}  // namespace harborline::custody
