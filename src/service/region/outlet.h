#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "base/bytes.h"
#include "custody/shelf.h"
#include "model/records.h"
#include "record/shared_rows.h"
#include "region/messages.h"
#include "witnesses/whereabouts.h"

namespace harborline::region {

enum class Ticket : std::uint64_t {};  // The caller's name for a report that awaits its frame.

struct Waiter {
  Ticket ticket{};
  Instant arrived;
  bool hurried = false;  // The lane is behind, so the report may be shown and not judged.
  bool stale = false;    // Of its answer, once it has one.
  bool wants_ground = false;
};

// The synced outcome of an operator's inquiry.
struct Finding {
  Bytes return_address;
  Bytes dossier;        // Empty if the vehicle has never reported.
  std::string refusal;  // Why the order was not carried out, if it wasn't.
  bool is_of_order = false;
};

// Where a region's results go. No call may re-enter the region.
class Outlet {
 public:
  virtual ~Outlet() = default;

  virtual void answer(const Scene& scene, std::span<const Waiter> waiters, Now now) = 0;
  virtual void send(RegionId to, MessageKind kind, Bytes message, Now now) = 0;
  // Whether anyone reads this region's scenes from the feed.
  virtual bool watched() const = 0;
  // And wants their ground.
  virtual bool wants_ground() const { return false; }
  // Whether the time of day that the region is given may be wrong.
  virtual bool time_is_unconfirmed(Instant /*now*/) const { return false; }
  // Whether vehicles or other leaders have borne it out, which is more than the absence of doubt.
  virtual bool time_confirmed(Instant /*now*/) const { return false; }
  // Whether it is a node's own, which nothing has borne out yet.
  virtual bool time_untried(Instant /*now*/) const { return false; }
  // The latest time of day that is known to have come.
  virtual std::optional<WallTime> surely_past(Now /*now*/) const { return std::nullopt; }
  // Whether the network has room for one more report on its way to its holder.
  virtual bool may_send_stray(VehicleId /*vehicle*/, Instant /*now*/) { return true; }
  // Whether the operator whose order this envelope has may still give it.
  virtual bool still_allows(ByteView /*envelope*/) const { return true; }
  // Nothing, unless that region is known to have no leader.
  virtual std::optional<witnesses::Unserved> unserved_in(RegionId /*region*/, Instant /*now*/) const {
    return std::nullopt;
  }
  // Calls `part` with each index below `count`, on any threads, and returns when all have ended.
  virtual void side_by_side(std::size_t count, absl::FunctionRef<void(std::size_t)> part) {
    for (std::size_t index = 0; index < count; ++index) part(index);
  }
  virtual custody::Shelf shelf() { return {}; }
  // The node's. There are none where nothing can be lost.
  virtual const record::SharedRows& rows() const {
    static const record::SharedRows none;
    return none;
  }
  // Rows that are committed here, and may be news to every node.
  virtual void share(const record::Rows& /*rows*/) {}
  // That its home had reached before the vehicle had a key. Zero if that is not known.
  virtual Epoch home_epoch(VehicleId /*vehicle*/) const { return {}; }
  // Until then, a dossier that 0.7.0 found to be behind has no weight.
  virtual bool has_format_of_rows() const { return true; }
  virtual void publish(const Record& record) = 0;
  virtual void settle(Finding finding) = 0;
};

}  // namespace harborline::region
