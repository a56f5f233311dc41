// What one node's Host says to another's. The link names the sending node and the region addressed.
#pragma once

#include "base/endpoint.h"
#include "host/driver.h"
#include "model/route.h"
#include "region/messages.h"
#include "wire/messages.h"
#include "wire/report_codec.h"

namespace harborline::host {

// The way back to a vehicle: through the node and lane that it sent to, since only they share its key.
struct ReturnPath {
  NodeId node{};
  RegionId lane{};
  Endpoint endpoint;

  void fields(auto& io) { io(node, lane, endpoint); }
};

// The way back to an operator.
struct Asker {
  NodeId node{};
  RegionId lane{};
  SessionId session{};
  std::uint64_t request = 0;

  void fields(auto& io) { io(node, lane, session, request); }
};

struct RegisterMessage {
  Bytes body;

  void fields(auto& io) { io(body); }
};

// From one region to another.
struct Mail {
  RegionId from = kNoRegion;  // None when an operator's inquiry starts out.
  Epoch epoch{};
  bool forwarded = false;  // By a follower, so the link's sender is not the leader of `from`.
  region::Message message;

  void fields(auto& io) { io(from, epoch, forwarded, message); }
};

struct RelayedRequest {
  ReturnPath path;
  std::uint8_t hops = 0;
  Duration waited{};  // At the nodes before this one.
  wire::Request request;

  void fields(auto& io) { io(path, hops, waited, request); }
};

struct RelayedAnswer {
  VehicleId vehicle{};
  Endpoint endpoint;
  std::uint32_t sequence = 0;
  bool stale = false;
  std::optional<Refusal> refusal;
  std::optional<wire::Steering> steering;
  Bytes scene;

  void fields(auto& io) { io(vehicle, endpoint, sequence, stale, refusal, steering, scene); }
};

// From the node that the vehicle sent to. The report is coded as the vehicle had it, in a third of the
// bytes.
struct PackedRequest {
  ReturnPath path;
  Duration waited{};
  std::optional<wire::Acknowledged> held;  // That node's latest frame of the vehicle's segment.
  wire::Request request;

  void fields(auto& io) {
    constexpr bool kReads = std::is_same_v<decltype(io), Reader&>;
    io(path, waited, held, request.sender, request.region);
    request.head_fields(io);
    thread_local Bytes report;
    report.clear();
    if constexpr (!kReads) wire::write_report(request.report, report);
    io(report);
    if constexpr (kReads) {
      if (!wire::read_report(report, request.report)) io.fail();
    }
  }
};

// One frame for all the PackedRequests of one front that it answers.
struct SharedFrame {
  struct Recipient {
    VehicleId vehicle{};
    Endpoint endpoint;
    std::uint32_t sequence = 0;
    bool stale = false;
    std::optional<wire::Steering> steering;
    std::optional<wire::Acknowledged> acknowledged;

    void fields(auto& io) { io(vehicle, endpoint, sequence, stale, steering, acknowledged); }
  };

  RegionId region{};
  SegmentId segment{};
  Bytes scene;  // Against a frame that the front holds.
  std::vector<Recipient> recipients;

  void fields(auto& io) { io(region, segment, scene, recipients); }
};

// From the leader of a crowd to each of its region's spares, every round.
struct Recruit {
  Route route;
  std::array<std::optional<NodeId>, 2> fronts;  // Of each half of the vehicles.

  void fields(auto& io) { io(route, fronts); }
};

// The spare's answer.
struct Enlisted {
  bool has_room = true;  // It has none if it leads a crowd of its own.

  void fields(auto& io) { io(has_room); }
};

// From a front to the followers: their leader may be dead.
struct Unanswered {};

struct RelayedReply {
  SessionId session{};
  Bytes reply;

  void fields(auto& io) { io(session, reply); }
};

// Asks a replica where its region is served. The answer is a Route.
struct Locate {
  RegionId lane{};

  void fields(auto& io) { io(lane); }
};

// A new leader's word to its followers and fronts that the takeover is over. The reports that they kept would
// have held up its steps, on the link and on the processor.
struct Serving {
  Epoch epoch{};

  void fields(auto& io) { io(epoch); }
};

// One block of an epoch's frame numbers.
struct Block {
  Epoch epoch{};
  std::uint8_t index = 0;

  auto operator<=>(const Block&) const = default;
  void fields(auto& io) { io(epoch, index); }
};

// From a leader to its followers, each second and whenever its block changes.
struct Bulletin {
  Block block;                         // That it is using.
  std::optional<WallTime> fleet_time;  // Only if its vehicles bear its clock out.

  void fields(auto& io) { io(block, fleet_time); }
};

// A follower asks for frame numbers, to use if it is left alone.
struct Borrow {
  std::uint64_t nonce = 0;
  bool first_since_start = false;

  void fields(auto& io) { io(nonce, first_since_start); }
};

struct Loan {
  std::uint64_t nonce = 0;
  Block block;

  void fields(auto& io) { io(nonce, block); }
};

using PeerMessage =
    std::variant<RegisterMessage, Mail, RelayedRequest, RelayedAnswer, RelayedReply, Locate, Route, Serving,
                 Bulletin, Borrow, Loan, PackedRequest, SharedFrame, Recruit, Enlisted, Unanswered>;

}  // namespace harborline::host
