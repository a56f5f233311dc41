#pragma once

#include <set>

#include "wire/credentials.h"
#include "wire/reassembler.h"

namespace harborline::client {

// A vehicle's end of the sealed datagrams: its keys and tickets with the nodes that it has lately talked to.
class Sealer {
 public:
  struct Opened {
    NodeId node{};
    wire::Ticket ticket{};
    wire::Answer answer;
  };

  Sealer(const wire::SecretKey& key, const wire::Certificate& certificate, wire::Random random);

  wire::RunId run() const { return run_; }
  const wire::Certificate& certificate() const { return certificate_; }
  VehicleId vehicle() const { return certificate_.identity.vehicle; }

  // Appends the message's datagrams. They carry the certificate unless a ticket is held for this node and
  // region. A message of up to two bytes only introduces the vehicle.
  void seal(const wire::Contact& to, RegionId region, ByteView message, Bytes& out);
  // An answer, once this datagram completes one. Its scene is valid until this thread's next call.
  std::optional<Opened> open(ByteView datagram);

  // A ticket is good for one region, since a node's threads share nothing.
  void keep_ticket(NodeId node, RegionId region, wire::Ticket ticket);
  void drop_ticket(NodeId node);
  bool has_ticket(NodeId node, RegionId region);

  // Nothing under such a key is opened. It is sent only introductions, which draw an heir's notice.
  void shut_out(const wire::PublicKey& revoked) { revoked_.insert(revoked); }
  const std::set<wire::PublicKey>& revoked() const { return revoked_; }

 private:
  struct Link {
    NodeId node{};
    wire::PublicKey key{};
    wire::SharedKeys keys;
    std::optional<wire::TicketedHeader> ticket;
    std::uint32_t last_counter = 0;
  };

  Link* find(NodeId node);
  Link* link_to(const wire::Contact& contact);

  wire::SecretKey key_;
  wire::Certificate certificate_;
  wire::Random random_;
  wire::RunId run_;
  std::uint32_t counter_ = 0;
  std::vector<Link> links_;
  std::set<wire::PublicKey> revoked_;
  wire::Reassembler reassembler_;
};

}  // namespace harborline::client
