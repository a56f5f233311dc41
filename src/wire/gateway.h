#pragma once

#include <functional>
#include <variant>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "model/refusal.h"
#include "model/report.h"
#include "model/route.h"
#include "model/scene.h"
#include "wire/keys.h"

namespace harborline::wire {

// The last scene that the client holds whole, which the answer may build on.
struct Acknowledged {
  SegmentId segment{};
  FrameNumber frame{};

  void fields(auto& io) { io(segment, frame); }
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

  void fields(auto& io) { io(sender, sequence, region, route_digest, resent, acknowledged, report); }
};

struct Contact {
  NodeId node{};
  Endpoint endpoint;
  PublicKey key{};

  void fields(auto& io) { io(node, endpoint, key); }
};

// Where to send next, and where to try after that.
struct Steering {
  RegionId region{};
  std::uint32_t digest = 0;  // route_digest of its route.
  std::vector<Contact> contacts;

  void fields(auto& io) { io(region, digest, contacts); }
};

std::uint32_t route_digest(const Route& route);

struct Answer {
  std::uint32_t sequence = 0;
  bool stale = false;
  std::optional<Refusal> refusal;
  std::optional<Steering> steering;  // Only when the client's is out of date.
  ByteView scene;                    // From a SceneEncoder. Empty with a refusal.
};

// Encodes one segment's frames, each once for each base that clients hold. It lives in scene_codec.h.
class SceneEncoder {
 public:
  SceneEncoder(std::string segment_name, const Plane& plane);
  void push(const Scene& scene);
  // The latest frame, against `acknowledged` if that is a recent one of this segment, and else whole. Valid
  // until the next push.
  ByteView encode(const std::optional<Acknowledged>& acknowledged);
};

struct Incomplete {};  // A fragment, or a datagram that only introduces its sender.

// A node's end of the vehicles' protocol: certificates, shared keys, replays, rate limits and fragments. No
// I/O.
class Gateway {
 public:
  // `revoked` is asked again of every known sender after revocations_changed.
  Gateway(NodeId self, const SecretKey& key, const PublicKey& authority,
          std::function<bool(VehicleId, const PublicKey&)> revoked, std::function<std::uint64_t()> random);

  // The request is valid until the next call.
  std::variant<const Request*, Incomplete, Refusal> open(ByteView datagram, const Endpoint& from,
                                                         Instant now);
  // Appends the answer's datagrams to `out`, back to back. All but the last are kMaxDatagramBytes long.
  // Appends nothing if the vehicle is not known here.
  void seal(VehicleId vehicle, const Answer& answer, Bytes& out);

  void revocations_changed();
  // Forgets idle senders. Call it about once a second.
  void sweep(Instant now);
};

}  // namespace harborline::wire
