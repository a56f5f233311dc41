#pragma once

#include <functional>
#include <variant>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "city/plane.h"
#include "model/refusal.h"
#include "model/report.h"
#include "model/route.h"
#include "model/scene.h"
#include "wire/datagram.h"
#include "wire/messages.h"

namespace harborline::wire {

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
