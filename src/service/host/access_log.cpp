#include "host/access_log.h"

#include "base/contains.h"
#include "base/text_hash.h"

namespace harborline::host {
namespace {

// In a region. More keeps a longer history, at about 100 bytes of each member's memory for each.
constexpr std::ptrdiff_t kMostAccesses = 8192;

}  // namespace

void AccessLog::note(RegionId region, const std::string& by, Access::Kind kind, Now now) {
  const auto led = leaderships_.find(region);
  if (led == leaderships_.end()) return;
  const Key key{Table::kAccess, static_cast<std::uint64_t>(now.wall.time_since_epoch() / 1min),
                text_hash("operator:", by) + raw(kind)};
  const State& state = registers_.state(region);
  if (state.contains(key)) return;
  Changes changes{{key, encode(Access{now.wall, by, kind})}};
  if (const TableEntries kept = entries_of(state, Table::kAccess);
      std::ranges::distance(kept) >= kMostAccesses)
    changes.push_back({kept.begin()->first, std::nullopt});
  led->second->region().amend_archive(now.mono).carry(std::move(changes));
}

void AccessLog::subscribe(SessionId session, const std::string& by, const Subscribe& wanted, Now now) {
  if (!wanted.reports) return unsubscribe(session);
  recordings_[session] = {by, wanted.regions};
  note_recordings(now);
}

void AccessLog::note_recordings(Now now) {
  for (auto& [session, recording] : recordings_) {
    for (const auto& [region, leadership] : leaderships_) {
      if ((recording.regions.empty() || contains(recording.regions, region)) &&
          std::exchange(recording.noted[region], leadership->epoch()) != leadership->epoch())
        note(region, recording.by, Access::Kind::kRecording, now);
    }
  }
}

}  // namespace harborline::host
