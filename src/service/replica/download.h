#pragma once

#include <map>
#include <set>

#include "replica/download_pace.h"
#include "replica/messages.h"
#include "replica/slices.h"
#include "replica/timing.h"

namespace harborline::replica {

// The large copies that one replica has been offered, and the slices of them that it has so far. Slices
// outlast their offer, so neither an election nor a broken link has one sent again.
class Download {
 public:
  // It takes the place of that node's last offer. The message has a patch.
  void add_offer(NodeId from, pb::Message message, Instant now);
  // Its offer is an Append, and this is what it says now.
  void let_wait(NodeId leader, bool can_wait);
  void drop_offer(NodeId from);
  void drop_offers();
  // Null if there is none.
  const pb::Message* offer_of(NodeId from) const;
  bool has_offers() const { return !offers_.empty(); }

  // It asks for nothing until it has seen the replica's own slices, since the last offer.
  bool needs_own() const { return has_offers() && needs_own_; }
  void add_own(const Slices& own);
  void add_slice(const std::string& slice, DownloadPace& pace, Instant now);
  // An offer that lacks nothing, as the message that it stands for.
  std::optional<std::pair<NodeId, pb::Message>> take_whole();

  // Nothing unless it has something to ask for.
  std::optional<DownloadRank> rank() const;
  std::pair<NodeId, pb::Want> ask(const DownloadPace& pace, Instant now);
  bool is_asking() const { return request_.has_value(); }

  void tick(Instant now);
  Instant deadline() const;

 private:
  struct Offer {
    pb::Message message;
    std::vector<Digest> order;
    std::set<Digest> missing;

    DownloadRank rank() const;
  };
  struct Request {
    NodeId to;
    std::set<Digest> awaited;
    Instant since;
    Instant until;
  };

  std::map<NodeId, Offer>::const_iterator best_offer() const;
  // Returns whether any offer lacked it.
  bool strike_off(const Digest& digest);

  std::map<NodeId, Offer> offers_;
  Slices slices_;
  std::optional<Request> request_;
  bool needs_own_ = false;
  Duration patience_ = kSpeaksWithin;  // For the next slice.
  Instant forget_at_ = Instant::max();
};

}  // namespace harborline::replica
