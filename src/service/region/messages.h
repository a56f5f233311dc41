// What regions say to each other.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "model/evidence.h"
#include "model/report.h"

namespace harborline::region {

// Comes before each view in a batch.
struct ViewHeader {
  VehicleId vehicle{};
  GroupId group{};
  WallTime measured;
  std::optional<Stamp> stamp;  // Only from the holder, and only while it is judging.

  void fields(auto& io) { io(vehicle, group, measured, stamp); }
};

// A reading of one leader's monotonic clock.
struct LeaderTime {
  Epoch epoch{};
  Instant instant;

  void fields(auto& io) { io(epoch, instant); }
};

// Follows a batch's views. It is too short to be one, so a node of an earlier release passes over it.
struct Postscript {
  static constexpr std::size_t kBytes = 13;

  std::uint32_t batches = 0;  // With views, from this leader to this region, this one included.
  bool listens = false;       // The sender shows scenes, and wants a batch every kPulse.
  // The views of all that the sender's region accepted before this have been sent. It is on the same clock as
  // the batch's `weight_until`, and means nothing without that.
  Instant attested;

  void fields(auto& io) { io(batches, listens, attested); }
};

// Reports, cropped to what the receiver tracks. There may be none.
struct ViewBatch {
  WallTime sent;
  LeaderTime sender_time;
  // When the stamps lapse, on the receiver's clock. Empty until the sender has had a reading of it.
  std::optional<LeaderTime> weight_until;
  Bytes views;  // Each is a ViewHeader, a size and the view. Then the Postscript.

  void fields(auto& io) { io(sent, sender_time, weight_until, views); }
};

struct CustodyLetter {
  Bytes body;

  void fields(auto& io) { io(body); }
};

// A report that reached a region that could not judge it.
struct StrayReport {
  RegionId origin{};
  Identity sender;
  Report report;

  void fields(auto& io) { io(origin, sender, report); }
};

// An operator's question about a dossier, or order to clear its flags.
struct Inquiry {
  Bytes return_address;  // Opaque to regions.
  std::optional<FlagEvent> clearance;

  void fields(auto& io) { io(return_address, clearance); }
};

// Passed from region to region until it reaches the vehicle's holder.
struct Errand {
  VehicleId vehicle{};
  std::uint8_t hops = 0;
  std::variant<StrayReport, Inquiry> purpose;

  void fields(auto& io) { io(vehicle, hops, purpose); }
};

using Message = std::variant<ViewBatch, CustodyLetter, Errand>;

}  // namespace harborline::region
