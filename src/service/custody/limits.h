#pragma once

#include <cstddef>

#include "base/time.h"

namespace harborline::custody {

// Shorter mends a lost letter sooner. Below a round and a commit, it repeats letters that weren't lost.
inline constexpr Duration kResendAfter = 200ms;
// Transfers in flight to one region. More drain a start-up's backlog in fewer commits, but fill the link.
inline constexpr std::size_t kWindow = 512;
// The window while a region isn't answering. More recover faster, but load a link that leads nowhere.
inline constexpr std::size_t kProbeWindow = 8;
// Claims in one notice. The rest go in further letters.
inline constexpr std::size_t kMaxClaims = 256;
// How long a region remembers where a dossier went. Longer rides out more of a home's outage, but makes
// longer chains of forwarding.
inline constexpr Duration kRememberFor = 3s;
// And for how many dossiers. Past it, forwarding goes by the home.
inline constexpr std::size_t kMaxRemembered = 4096;
// A new leader tells each home again what it holds, and in a large city each may take a new link. So it tells
// this many homes at a time, this far apart. Faster competes with the takeover. Slower leaves a pointer stale
// for longer, if the last leader's notice was lost.
inline constexpr std::size_t kHomesAtATime = 10;
inline constexpr Duration kBetweenHomes = 500ms;

}  // namespace harborline::custody
