#include "client/sealer.h"

namespace harborline::client {
namespace {

// More spares a vehicle that comes back to a node one key agreement.
constexpr std::size_t kMaxLinks = 16;

}  // namespace

Sealer::Sealer(const wire::SecretKey& key, const wire::Certificate& certificate, wire::Random random)
    : key_(key), certificate_(certificate), random_(std::move(random)), run_{random_()} {}

void Sealer::seal(const wire::Contact& to, RegionId region, ByteView message, Bytes& out) {
  Link* link = link_to(to);
  if (link == nullptr) return;
  if (revoked_.contains(to.key)) message = {};
  if (message.size() <= sizeof(std::uint16_t) || (link->ticket && link->ticket->region != region))
    link->ticket.reset();
  const wire::Header header =
      link->ticket ? wire::Header{*link->ticket} : wire::CertifiedHeader{region, run_, certificate_};
  wire::seal_message(header, message, link->keys.send, counter_, random_, out);
  link->last_counter = counter_;
}

std::optional<Sealer::Opened> Sealer::open(ByteView datagram) {
  thread_local wire::OpenBuffer buffer;
  thread_local Bytes joined;
  const auto sealed = wire::parse_datagram(datagram);
  const auto* header = sealed ? std::get_if<wire::AnswerHeader>(&sealed->header) : nullptr;
  const Link* link = header != nullptr && header->run == run_ ? find(header->node) : nullptr;
  if (!sealed || link == nullptr || revoked_.contains(link->key)) return std::nullopt;
  const auto piece = wire::open_piece(*sealed, link->keys.receive, buffer);
  const auto message = piece ? reassembler_.add(raw(link->node), *piece, joined) : std::nullopt;
  if (!message) return std::nullopt;

  Opened opened{link->node};
  Reader reader(*message);
  reader(opened.ticket);
  opened.answer.head_fields(reader);
  opened.answer.scene = reader.rest();
  if (!reader.ok()) return std::nullopt;
  return opened;
}

void Sealer::keep_ticket(NodeId node, RegionId region, wire::Ticket ticket) {
  if (Link* link = find(node)) link->ticket = {region, ticket};
}

void Sealer::drop_ticket(NodeId node) {
  if (Link* link = find(node)) link->ticket.reset();
}

bool Sealer::has_ticket(NodeId node, RegionId region) {
  const Link* link = find(node);
  return link != nullptr && link->ticket && link->ticket->region == region;
}

Sealer::Link* Sealer::find(NodeId node) {
  const auto link = std::ranges::find(links_, node, &Link::node);
  return link == links_.end() ? nullptr : &*link;
}

Sealer::Link* Sealer::link_to(const wire::Contact& contact) {
  Link* link = find(contact.node);
  if (link != nullptr && link->key == contact.key) return link;
  const auto keys = wire::agree_as_sender(key_, certificate_, contact.key);
  if (!keys) return nullptr;
  if (link == nullptr) {
    link = links_.size() < kMaxLinks ? &links_.emplace_back()
                                     : &*std::ranges::min_element(links_, {}, &Link::last_counter);
  }
  *link = {contact.node, contact.key, *keys};
  return link;
}

}  // namespace harborline::client
