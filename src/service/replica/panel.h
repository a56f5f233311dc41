// The panel is a few nodes that each keep three marks for every region. With them a bare majority of
// restarted members can go on, and a vouch outlasts the members that it passed over. spec/panel.pml models
// it.
#pragma once

#include <map>

#include "base/spread.h"
#include "base/time.h"
#include "replica/messages.h"

namespace harborline::replica {

using Panel = std::vector<NodeId>;  // In rising order.

// Up to nine active nodes, as evenly from each zone as can be. Empty if there are fewer than four.
Panel choose_panel(const Layout& layout);
Panel panel_in(const pb::Charter& charter);
// The last epoch that a charter allows for, whether it is in force or only announced.
Epoch end_of_eras(const pb::Lineage& lineage);

// Any two such parts of the panel share two nodes, so one of them has a good disk.
inline std::size_t most_of(const Panel& panel) { return (panel.size() + 3) / 2; }
// So many share two nodes with any such part.
inline std::size_t enough_of(const Panel& panel) { return panel.size() + 2 - most_of(panel); }
// A smaller panel is no more than the members that a vouch gives up, so a vouch does not wait for it.
inline bool can_outlast_members(const Panel& panel) { return panel.size() > kMembers; }

// Each mark only rises, and the first claim of an epoch keeps it. Returns whether any has changed.
bool raise(const pb::Marks& by, pb::Marks& marks);

// The latest answer of each node of a panel.
class Hearing {
 public:
  // False if the same was asked within the gap. Otherwise it counts as asked now.
  bool is_due(const pb::Marks& marks, Duration gap, Instant now);
  bool has_asked_lately(Instant now) const;
  void add(NodeId from, const pb::Marks& marks, Instant asked_at);

  // Of the panel's nodes, those whose answer is to a recent question.
  std::vector<NodeId> present(const Panel& panel, Instant now) const;
  bool has_most(const Panel& panel, Instant now) const {
    return present(panel, now).size() >= most_of(panel);
  }
  std::size_t count(const Panel& panel, const auto& matches) const {
    return std::ranges::count_if(
        panel, [&](NodeId node) { return answers_.contains(node) && matches(answers_.at(node).marks); });
  }
  // Those with which the claim still stood when they were asked, at that time or later.
  std::vector<NodeId> granting(const Panel& panel, const pb::Claim& claim, Instant since) const;
  // Whether these nodes would know of any floor, and none knows of one above the copy.
  bool bear_out(const std::vector<NodeId>& nodes, const Panel& panel, Version copy) const;
  // Of any mark.
  Epoch highest_epoch() const;

 private:
  struct Answer {
    pb::Marks marks;
    Instant asked_at;
  };

  std::map<std::string, Instant> questions_;  // When each was last asked.
  Instant last_asked_{-1h};
  std::map<NodeId, Answer> answers_;
};

}  // namespace harborline::replica
