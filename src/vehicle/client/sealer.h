#pragma once

#include <set>
#include <utility>

#include "wire/cover.h"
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
    wire::AnswerCover cover;
  };

  struct Protections {
    wire::Protection up;
    wire::Protection down;
  };

  Sealer(const wire::SecretKey& key, const wire::Certificate& certificate, wire::Random random);

  wire::RunId run() const { return run_; }
  const wire::Certificate& certificate() const { return certificate_; }
  VehicleId vehicle() const { return certificate_.identity.vehicle; }

  // Appends the message's datagrams. They carry the certificate, unless a ticket is held for this node and
  // region, and then the message may go as a delta. One of up to two bytes only introduces the vehicle.
  wire::Volley seal(const wire::Contact& to, RegionId region, ByteView message, Bytes& out,
                    const Protections& protections = {}, Instant now = {});
  // An answer, once this datagram completes one. Its scene is valid until this thread's next call.
  std::optional<Opened> open(ByteView datagram);
  // The node whose datagram was opened since the last call, if any, and which of its others have come.
  std::optional<std::pair<NodeId, wire::Receipt>> take_receipt() { return std::exchange(receipt_, {}); }

  // A ticket is good for one region, since a node's threads share nothing.
  void keep_ticket(NodeId node, RegionId region, wire::Ticket ticket);
  // A request that the node keeps with that ticket.
  void keep_base(NodeId node, Bytes request, Instant sent);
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
    wire::Ticket last_ticket{};  // Even if it is not in use.
    Bytes base;                  // Empty without a ticket.
    Instant base_sent;
    std::uint32_t counter = 0;
    std::uint32_t last_used = 0;  // By the run's count of datagrams.
    std::optional<wire::Receipt> received;

    void drop_ticket();
    std::optional<std::uint16_t> base_for(ByteView request, Instant now) const;
  };

  Link* find(NodeId node);
  Link* link_to(const wire::Contact& contact);

  wire::SecretKey key_;
  wire::Certificate certificate_;
  wire::Random random_;
  wire::RunId run_;
  std::uint32_t datagrams_ = 0;
  std::vector<Link> links_;
  std::set<wire::PublicKey> revoked_;
  std::optional<std::pair<NodeId, wire::Receipt>> receipt_;
  wire::Reassembler reassembler_;
};

}  // namespace harborline::client
