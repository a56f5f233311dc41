#pragma once

#include "host/feed.h"
#include "record/shared_rows.h"

namespace harborline::host {

// Keeps the node's rows level with other nodes' and with operators'. Changes are pushed, and each second one
// peer is asked whether anything differs. Any lane may add rows, and the first does the rest.
class RowExchange {
 public:
  RowExchange(Context& context, Feed& feed, std::shared_ptr<record::SharedRows> rows);

  const record::SharedRows& rows() const { return *rows_; }
  // Those that are news go to the `fellows`, to which this lane has links, and from there to every node.
  void add(const record::Rows& rows, std::span<const NodeId> fellows);

  void on_message(NodeId from, const peer::Rows& message, Instant now);
  void answer(const Asker& asker, const AskRows& question);
  void take(const Asker& asker, const OfferRows& offer, Instant now);
  RowsSummary summary() const;
  void follow_cluster();

  // Once a second, unless the lane is overloaded.
  void compare_with_a_peer();
  // For a region that has restarted without some of its members, which may have had more.
  void compare_with(std::span<const NodeId> nodes);
  // Returns when more will be due.
  Instant work(Instant now);

 private:
  struct Offer {
    Asker asker;
    std::uint64_t revision = 0;
    Instant fails_at;
  };
  struct Fetch {
    NodeId from{};
    std::uint32_t first_slice = 0;
    Instant at;
  };

  bool is_first_lane() const { return context_.lane.index == 0; }
  record::Rows merge(const record::Rows& rows, bool is_one_page_of_more = false);
  void push(const record::Rows& rows, std::span<const NodeId> nodes, NodeId but, Delivery delivery);
  void ask(NodeId node, std::uint32_t first_slice, bool wants_hashes);
  void send(NodeId to, peer::Rows body, Delivery delivery = Delivery::kFleeting);

  Context& context_;
  Feed& feed_;
  std::shared_ptr<record::SharedRows> rows_;
  std::vector<NodeId> ring_;      // Changes are pushed to these.
  std::vector<NodeId> partners_;  // And compared with these too, in turn.
  std::size_t turn_ = 0;
  std::optional<Fetch> fetch_;  // One at a time, which bounds what a node that is far behind is sent.
  std::vector<Offer> offers_;   // That wait for the disk.
};

}  // namespace harborline::host
