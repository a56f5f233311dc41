#include "replica/panel.h"

#include "base/contains.h"
#include "replica/timing.h"

namespace harborline::replica {
namespace {

// Six of nine spare a whole zone of three. More nodes spare more of them, and each stores every region's
// marks.
constexpr std::size_t kLargestPanel = 9;
// Most of a smaller panel would be all of it.
constexpr std::size_t kSmallestPanel = 4;

}  // namespace

// By lot, since nodes with near ids are often near each other, and a new node then seldom changes it.
Panel choose_panel(const Layout& layout) {
  if (layout.active.size() < kSmallestPanel) return {};
  Panel panel = layout.active;
  std::ranges::sort(panel, {}, [](NodeId node) { return lot(raw(kNoRegion), node); });
  std::map<std::uint16_t, std::size_t> listed;
  std::map<NodeId, std::size_t> turns;
  for (const NodeId node : panel) turns[node] = listed[layout.zone_of(node)]++;
  std::ranges::stable_sort(panel, {}, [&](NodeId node) { return turns.at(node); });
  panel.resize(std::min(panel.size(), kLargestPanel));
  std::ranges::sort(panel);
  return panel;
}

Panel panel_in(const pb::Charter& charter) {
  Panel panel;
  for (const std::uint32_t node : charter.panel()) panel.push_back(static_cast<NodeId>(node));
  return panel;
}

Epoch end_of_eras(const pb::Lineage& lineage) {
  return Epoch{std::max(lineage.charter().last_epoch(), lineage.next_charter().last_epoch())};
}

bool raise(const pb::Marks& by, pb::Marks& marks) {
  const bool claims = by.claim().epoch() > marks.claim().epoch();
  const bool floors = by.has_floor() && (!marks.has_floor() || read(by.floor()) > read(marks.floor()));
  const bool fences = by.fence() > marks.fence();
  if (claims) *marks.mutable_claim() = by.claim();
  if (floors) *marks.mutable_floor() = by.floor();
  if (fences) marks.set_fence(by.fence());
  return claims || floors || fences;
}

bool Hearing::is_due(const pb::Marks& marks, Duration gap, Instant now) {
  std::erase_if(questions_, [now](const auto& question) { return now - question.second >= kAbsence; });
  const auto [question, is_new] = questions_.try_emplace(marks.SerializeAsString(), now);
  if (!is_new && now - question->second < gap) return false;
  question->second = last_asked_ = now;
  return true;
}

bool Hearing::has_asked_lately(Instant now) const { return now - last_asked_ < kAnswerStands; }

void Hearing::add(NodeId from, const pb::Marks& marks, Instant asked_at) {
  if (!answers_.contains(from) || asked_at >= answers_.at(from).asked_at) answers_[from] = {marks, asked_at};
}

std::vector<NodeId> Hearing::present(const Panel& panel, Instant now) const {
  std::vector<NodeId> nodes = panel;
  std::erase_if(nodes, [&](NodeId node) {
    return !answers_.contains(node) || now - answers_.at(node).asked_at > kAnswerStands;
  });
  return nodes;
}

std::vector<NodeId> Hearing::granting(const Panel& panel, const pb::Claim& claim, Instant since) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, answer] : answers_) {
    const pb::Claim& highest = answer.marks.claim();
    if (contains(panel, node) && answer.asked_at >= since && highest.epoch() == claim.epoch() &&
        highest.nonce() == claim.nonce())
      nodes.push_back(node);
  }
  return nodes;
}

// A node with no floor has a blank disk. One may be the one that is allowed to be bad. A second tells
// nothing.
bool Hearing::bear_out(const std::vector<NodeId>& nodes, const Panel& panel, Version copy) const {
  const std::size_t knowing = count(nodes, [](const pb::Marks& marks) { return marks.has_floor(); });
  return std::min(knowing + 1, nodes.size()) >= most_of(panel) &&
         count(panel, [copy](const pb::Marks& marks) { return read(marks.floor()) > copy; }) == 0;
}

Epoch Hearing::highest_epoch() const {
  std::uint32_t highest = 0;
  for (const auto& [node, answer] : answers_) {
    const pb::Marks& marks = answer.marks;
    highest = std::max({highest, marks.claim().epoch(), marks.floor().epoch(), marks.fence()});
  }
  return Epoch{highest};
}

}  // namespace harborline::replica
