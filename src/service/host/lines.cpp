#include "host/lines.h"

#include <algorithm>

namespace harborline::host {
namespace {

// A round trip is remembered for one to two of these. Longer is steadier, and later to see a line slow down.
constexpr Duration kSpell = 1500ms;
// It must exceed a takeover. Longer is later to go round a broken link.
constexpr Duration kAnswersWithin = 400ms;
constexpr Duration kJitter = 30ms;

}  // namespace

bool is_much_quicker(Duration one, Duration other) { return one + one / 2 + kJitter < other; }

void Lines::ask(NodeId node, RegionId region, Instant now, bool wants_reach) {
  Line& line = lines_[node];
  line.unanswered_since = line.unanswered_since.value_or(now);
  line.is_in_doubt = true;
  peer::Message message = locate_message(context_.lane);
  message.mutable_locate()->set_asked(now.time_since_epoch().count());
  message.mutable_locate()->set_wants_reach(wants_reach);
  context_.send(node, region, message, Delivery::kFleeting);
}

void Lines::on_answer(NodeId from, const peer::Route& answer, Instant now) {
  Line& line = lines_[from];
  line.unanswered_since.reset();
  line.is_in_doubt = false;
  const Instant asked{Duration{answer.asked()}};
  if (!answer.has_asked() || asked > now || asked < now - kBroken) return;
  auto& [newest, older] = line.spells;
  if (now - newest.began >= kSpell) older = std::exchange(newest, {now, now - asked});
  newest.quickest = std::min(newest.quickest, now - asked);
}

std::optional<Duration> Lines::trip(NodeId node, Instant now) const {
  const auto found = lines_.find(node);
  if (found == lines_.end()) return std::nullopt;
  const Line& line = found->second;
  if (now - line.unanswered_since.value_or(now) > kAnswersWithin) return kBroken;
  std::optional<Duration> quickest;
  for (const Spell& spell : line.spells) {
    if (now - spell.began < 2 * kSpell) quickest = std::min(quickest.value_or(kBroken), spell.quickest);
  }
  return quickest;
}

bool Lines::is_in_doubt(NodeId node) const {
  const auto found = lines_.find(node);
  return found != lines_.end() && found->second.is_in_doubt;
}

std::optional<Duration> Lines::trip_to_majority(const std::vector<NodeId>& members, Instant now) const {
  std::vector<Duration> trips;
  for (const NodeId member : members) {
    if (const auto one = member == context_.self ? Duration{} : trip(member, now)) trips.push_back(*one);
  }
  std::ranges::sort(trips);
  return members.size() / 2 < trips.size() ? std::optional(trips[members.size() / 2]) : std::nullopt;
}

}  // namespace harborline::host
