// What vehicles and nodes say to each other, once opened.
#pragma once

#include "base/codec.h"
#include "base/endpoint.h"
#include "model/original.h"
#include "model/refusal.h"
#include "model/report.h"
#include "model/route.h"
#include "wire/keys.h"
#include "wire/signers.h"

namespace harborline::wire {

// Whether a last, optional part of a layout is there: it is read if bytes are left, and written if needed.
inline bool has_more(const Reader& reader, bool /*needed*/) { return !reader.rest().empty(); }
bool has_more(const auto& /*writer*/, bool needed) { return needed; }

// Codes flags as the bits of one byte, lowest first.
void flag_byte(auto& io, std::same_as<bool> auto&... flags) {
  unsigned bit = 0;
  std::uint8_t byte = 0;
  ((byte |= static_cast<unsigned>(flags) << bit++), ...);
  io(byte);
  if constexpr (std::is_same_v<decltype(io), Reader&>) {
    bit = 0;
    ((flags = (byte >> bit++ & 1U) != 0), ...);
  }
}

// The start of the authority's key. Frames are comparable only within one city.
enum class CityId : std::uint64_t {};

// The last scene that the client holds whole, which the answer may build on.
struct Acknowledged {
  SegmentId segment{};
  FrameNumber frame{};
  // Sent as the frame's top bit.
  bool reads_runs = true;
  // Of a request's echo delay, beyond those that its flags hold. Sent as the frame's next ten bits.
  std::uint16_t further_steps = 0;

  static constexpr int kMostFurtherSteps = 1023;

  void fields(auto& io) {
    constexpr std::uint64_t kTopBit = std::uint64_t{1} << 63;
    constexpr int kFrameBits = 53;
    std::uint64_t marked =
        raw(frame) | std::uint64_t{further_steps} << kFrameBits | (reads_runs ? kTopBit : 0);
    io(segment, marked);
    if constexpr (std::is_same_v<decltype(io), Reader&>)
      *this = {segment, FrameNumber{marked % (std::uint64_t{1} << kFrameBits)}, marked >= kTopBit,
               static_cast<std::uint16_t>(marked >> kFrameBits & kMostFurtherSteps)};
  }
};

// A disc on the city's plane, to which a scene is cropped.
struct Window {
  std::int32_t x_m = 0;
  std::int32_t y_m = 0;
  std::uint16_t radius_m = 0;

  void fields(auto& io) { io(Varint{x_m}, Varint{y_m}, Varint{radius_m}); }
};

// Where a client is, on the city's plane, and how much of a scene's ground it may have.
struct GroundOrder {
  std::int32_t x_m = 0;
  std::int32_t y_m = 0;
  std::uint16_t most_bytes = 0;  // Zero asks for none.

  void fields(auto& io) { io(Varint{x_m}, Varint{y_m}, Varint{most_bytes}); }
};

// All that decides how a frame is coded for one client.
struct SceneOrder {
  std::optional<Acknowledged> acknowledged;
  bool with_sigmas = false;
  bool with_borne_out = false;
  bool head_only = false;
  bool reads_rice = false;
  std::optional<Window> window;
  std::optional<Window> acknowledged_window;
  GroundOrder ground;

  void fields(auto& io) {
    io(acknowledged, window, acknowledged_window);
    flag_byte(io, with_sigmas, with_borne_out, head_only, reads_rice);
    if (has_more(io, ground.most_bytes > 0)) io(ground);
  }
};

// An authenticated, well-formed report, as a node gets it and may relay it.
struct Request {
  Identity sender;
  std::uint32_t sequence = 0;      // The client's name for the report. A resend has the same one.
  RegionId region = kNoRegion;     // Where the client was last steered.
  std::uint32_t route_digest = 0;  // Of the steering that it has.
  bool resent = false;
  std::optional<Acknowledged> acknowledged;
  Report report;
  WallTime sent;  // The vehicle's time of day when it sealed this copy.
  bool wants_held = false;
  bool wants_uncertainty = false;
  bool wants_city = false;
  bool wants_borne_out = false;
  Duration echo_delay{};  // The client had had the acknowledged scene for at least this long by then.
  NodeId newest_node{};   // The highest that the client has heard of.
  // It is answered with the frame's head and no objects, marked truncated. That is enough to echo.
  bool declines_objects = false;
  bool reads_rice = false;
  std::uint16_t crop_m = 0;  // If not zero, it wants only the objects within this of the vehicle.
  std::optional<Window> acknowledged_window;  // With that, what the acknowledged scene was cropped to.
  // From a gateway. With these, the report only says where they go. It is refused as repeated once they are
  // stored or not wanted, and until then as too frequent.
  std::vector<Original> originals;
  // It travels as a list of originals that is empty, which earlier releases pass over.
  bool wants_ground = false;
  std::optional<Signers> signers{};  // For the node that opens it, and never passed on.

  static constexpr int kHighestNodeTold = 15;
  static constexpr Duration kEchoStep = 10ms;
  static constexpr int kStepsInFlags = 15;
  static constexpr Duration kLongestEchoDelay = (kStepsInFlags + Acknowledged::kMostFurtherSteps) * kEchoStep;

  // A gateway has no use for the city. By that bit it says that three of its senders' dates bear out `sent`.
  bool is_seconded_elsewhere() const { return sender.carried && wants_city; }

  // A client need not give the further steps.
  bool may_have_waited_longer() const {
    return echo_delay == kStepsInFlags * kEchoStep || echo_delay >= kLongestEchoDelay;
  }

  // What a client that does give them says of a wait, so as not to be taken for one that doesn't.
  static constexpr Duration told_exactly(Duration wait) {
    return wait / kEchoStep == kStepsInFlags ? wait - kEchoStep : wait;
  }

  void fields(auto& io) {
    head_fields(io);
    io(sender, region, report);
  }
  // What a vehicle sends ahead of its report. The rest is in the datagram's header.
  void head_fields(auto& io) {
    constexpr int kSegmentBits = 28;
    const auto all_steps = static_cast<int>(std::clamp(echo_delay, {}, kLongestEchoDelay) / kEchoStep);
    const int steps = std::min(all_steps, kStepsInFlags);
    const int newest = std::min<int>(raw(newest_node), kHighestNodeTold);
    auto echoed = acknowledged;
    if (echoed) {
      echoed->further_steps = static_cast<std::uint16_t>(all_steps - steps);
      echoed->segment = SegmentId{raw(echoed->segment) | static_cast<std::uint32_t>(newest) << kSegmentBits};
    }
    auto flags = static_cast<std::uint8_t>(resent | wants_held << 1 | wants_uncertainty << 2 |
                                           wants_city << 3 | (echoed ? steps : newest) << 4);
    io(sequence, sent, route_digest, flags);
    bool echoes = echoed.has_value();
    bool crops = crop_m > 0;
    bool has_originals = !originals.empty() || wants_ground;
    flag_byte(io, echoes, wants_borne_out, declines_objects, reads_rice, crops, has_originals,
              report.sector_is_partial, report.is_cut_short);
    echoed = echoes ? std::optional(echoed.value_or(Acknowledged{})) : std::nullopt;
    if (echoed) io(*echoed);
    if (crops) io(Varint{crop_m}, acknowledged_window);
    if (has_originals) io(originals);
    if constexpr (std::is_same_v<decltype(io), Reader&>) {
      if (!has_originals) originals.clear();
      wants_ground = has_originals && originals.empty();
      if (!crops) std::tie(crop_m, acknowledged_window) = std::tuple(0, std::nullopt);
      std::tie(resent, wants_held, wants_uncertainty, wants_city) =
          std::tuple(flags & 1, flags & 2, flags & 4, flags & 8);
      newest_node = static_cast<NodeId>(echoed ? raw(echoed->segment) >> kSegmentBits : flags >> 4);
      if (echoed) echoed->segment = SegmentId{raw(echoed->segment) % (1U << kSegmentBits)};
      acknowledged = echoed;
      echo_delay = (echoed ? (flags >> 4) + echoed->further_steps : 0) * kEchoStep;
    }
  }
};

struct Contact {
  NodeId node{};
  Endpoint endpoint;
  PublicKey key{};

  bool operator==(const Contact&) const = default;
  void fields(auto& io) { io(node, endpoint, key); }
};

// Where to send next, and where to try after that.
struct Steering {
  RegionId region{};
  std::uint32_t digest = 0;  // Of its route and addresses. A client only compares it, and sends it back.
  std::vector<Contact> contacts;

  void fields(auto& io) { io(region, digest, contacts); }
};

// Never zero, which is what a client that was never steered sends.
std::uint32_t route_digest(const Route& route);

struct Answer {
  std::uint32_t sequence = 0;
  bool stale = false;
  std::optional<Refusal> refusal;
  std::optional<Steering> steering;   // Only when the client's is out of date.
  ByteView scene;                     // From a SceneEncoder. Empty with a refusal.
  std::optional<bool> held;           // Whether the vehicle has a held flag, if its dossier is at hand.
  std::optional<CityId> city;         // Only for a client that asked.
  std::uint8_t dismissals_tally = 0;  // Of those that the node has. It takes four bits.
  bool wants_originals = false;       // Only a gateway is told, in a byte after the head.
  bool reads_ground =
      false;  // Likewise, and only in answer to a partial sector, which release 0.6.0 never sends.

  // What a node sends between the ticket and the scene.
  void head_fields(auto& io) {
    bool held_known = held.has_value();
    bool is_held = held.value_or(false);
    bool names_city = city.has_value();
    auto flags = static_cast<std::uint8_t>(stale | held_known << 1 | is_held << 2 | names_city << 3 |
                                           dismissals_tally << 4);
    io(sequence, flags, refusal, steering);
    std::tie(stale, held_known, is_held, names_city, dismissals_tally) =
        std::tuple(flags & 1, flags & 2, flags & 4, flags & 8, flags >> 4);
    if (names_city) io(city.emplace(city.value_or(CityId{})));
    held = held_known ? std::optional(is_held) : std::nullopt;
  }
};

}  // namespace harborline::wire
