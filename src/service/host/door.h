#pragma once

#include "cluster/stray.h"
#include "host/router.h"
#include "wire/dismissal.h"
#include "wire/postponed.h"
#include "wire/responder.h"
#include "wire/scene_codec.h"

namespace harborline::host {

// Whether that key may not make this request. A gateway may still bring what a revoked vehicle had signed.
bool is_shut_out(const wire::Request& request, const wire::PublicKey& key, const cluster::Cluster& cluster);

// A lane's dealings with vehicles: what it lets in, and how answers get back.
class Door {
 public:
  Door(Context& context, const wire::SecretKey& key);

  wire::Responder& responder() { return responder_; }
  wire::Responder::Opened open(ByteView datagram, const Endpoint& from, Instant now, Duration waited);
  // The cluster file has changed, or an address in it.
  void follow_cluster();

  // Nothing if the client's steering, with this digest, is already right.
  std::optional<wire::Steering> steering(const Route& route, std::uint32_t client_digest) const;
  void answer(VehicleId vehicle, const ReturnPath& path, const wire::Answer& answer);
  // Sends the spares that are due, and returns when the next are.
  Instant work(Instant now);
  // One byte, which no client reads. A network may hold up the first packet to an address, and that should
  // not be the first answer after a takeover.
  void nod(const Endpoint& to);
  // For a datagram that could not be opened, which may be sealed for a node that this one replaced. The
  // notice is shorter than what draws it.
  void give_notice(const Endpoint& to, ByteView datagram);
  // To the sender of what was opened last, if it knows of fewer revoked keys than the cluster file has.
  void tell_of_dismissals(const Endpoint& to, std::optional<std::uint16_t> known);
  // A node that is alone in its file has no peer to show it that its disk is from an old backup.
  bool has_missed_growth(const wire::Request& request) const;
  // Seals the answers that another node made. False if their frame can't be read.
  bool pass_on(const peer::Answers& answers, Instant now);

  // The segment's recent frames, whoever cut them, so that they outlast a change of leader.
  wire::SceneEncoder& encoder(SegmentId segment, Instant now);
  std::optional<wire::Acknowledged> latest_frame(SegmentId segment) const;
  void sweep(Instant now);

 private:
  struct Recent {
    wire::SceneEncoder encoder;
    Instant used;
  };

  std::uint32_t digest_of(const Route& route) const;
  void seal_and_send(VehicleId vehicle, const Endpoint& endpoint, const wire::Answer& answer);

  Context& context_;
  wire::Responder responder_;
  std::map<SegmentId, Recent> frames_;
  std::vector<wire::Dismissal> dismissals_;     // Those that are signed.
  std::vector<std::uint32_t> address_digests_;  // By node.
  std::map<wire::RunId, cluster::Stray> strays_;
  Bytes datagrams_;
  wire::Postponed spares_;
  Instant now_;  // As it was last told.
};

}  // namespace harborline::host
