#include "client/sealer.h"

#include <utility>

#include "wire/per_thread.h"
#include "wire/request_delta.h"

namespace harborline::client {
namespace {

// More spares a vehicle that comes back to a node one key agreement.
constexpr std::size_t kMaxLinks = 16;
// A base is at most this many reports back, and this old. The rest of what a node keeps is for a delta that
// is overtaken or held up.
constexpr std::uint32_t kFarthestBase = wire::kBasesKept - 6;
constexpr Duration kOldestBase = wire::kBasesKeptFor / 2;

std::uint32_t sequence_of(ByteView request) {
  std::uint32_t sequence = 0;
  Reader{request}(sequence);
  return sequence;
}

}  // namespace

void Sealer::Link::drop_ticket() {
  ticket.reset();
  base.clear();
}

std::optional<std::uint16_t> Sealer::Link::base_for(ByteView request, Instant now) const {
  if (base.empty() || sequence_of(request) - sequence_of(base) > kFarthestBase ||
      now - base_sent > kOldestBase)
    return std::nullopt;
  return sequence_of(base);
}

Sealer::Sealer(const wire::SecretKey& key, const wire::Certificate& certificate, wire::Random random)
    : key_(key), certificate_(certificate), random_(std::move(random)), run_{random_()} {}

wire::Volley Sealer::seal(const wire::Contact& to, RegionId region, ByteView message, Bytes& out,
                          const Protections& protections, Instant now) {
  Link* link = link_to(to);
  if (link == nullptr) return {};
  if (revoked_.contains(to.key)) message = {};
  const bool only_introduces = message.size() <= sizeof(std::uint16_t);
  if (only_introduces || (link->ticket && link->ticket->region != region)) link->drop_ticket();
  auto& covered = wire::per_thread<Bytes, struct CoveredRoom>();
  if (!only_introduces) {
    const wire::RequestCover cover{protections.down, link->base_for(message, now)};
    covered.clear();
    Writer{covered}(cover);
    if (cover.base) {
      wire::write_request_delta(link->base, message, covered);
    } else {
      covered.insert(covered.end(), message.begin(), message.end());
    }
    message = covered;
  }
  const wire::Header header =
      link->ticket ? wire::Header{*link->ticket} : wire::CertifiedHeader{region, run_, certificate_};
  const wire::Volley volley =
      wire::seal_message(header, message, link->keys.send, link->counter, random_, out, protections.up);
  link->last_used = datagrams_ += volley.split.count + volley.split.spares;
  return volley;
}

std::optional<Sealer::Opened> Sealer::open(ByteView datagram) {
  auto& buffer = wire::per_thread<wire::OpenBuffer, struct BufferRoom>();
  auto& joined = wire::per_thread<Bytes, struct JoinedRoom>();
  const auto sealed = wire::parse_datagram(datagram);
  const auto* header = sealed ? std::get_if<wire::AnswerHeader>(&sealed->header) : nullptr;
  Link* link = header != nullptr && header->run == run_ ? find(header->node) : nullptr;
  if (!sealed || link == nullptr || revoked_.contains(link->key)) return std::nullopt;
  const auto piece = wire::open_piece(*sealed, link->keys.receive, buffer);
  if (!piece) return std::nullopt;
  if (!link->received) link->received.emplace().start_at(piece->counter);
  link->received->note(piece->counter);
  receipt_.emplace(link->node, *link->received);
  const auto message = reassembler_.add(raw(link->node), *piece, joined);
  if (!message) return std::nullopt;

  Opened opened{link->node};
  Reader reader(*message);
  reader(opened.cover);
  opened.ticket = opened.cover.ticket.value_or(link->last_ticket);
  opened.answer.head_fields(reader);
  if (certificate_.is_gateways)
    wire::flag_byte(reader, opened.answer.wants_originals, opened.answer.reads_ground);
  opened.answer.scene = reader.rest();
  if (!reader.ok()) return std::nullopt;
  return opened;
}

void Sealer::keep_ticket(NodeId node, RegionId region, wire::Ticket ticket) {
  Link* link = find(node);
  if (link == nullptr) return;
  if (ticket != link->last_ticket) link->base.clear();
  link->ticket = {region, link->last_ticket = ticket};
}

void Sealer::keep_base(NodeId node, Bytes request, Instant sent) {
  if (Link* link = find(node)) std::tie(link->base, link->base_sent) = std::pair(std::move(request), sent);
}

void Sealer::drop_ticket(NodeId node) {
  if (Link* link = find(node)) link->drop_ticket();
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
                                     : &*std::ranges::min_element(links_, {}, &Link::last_used);
  }
  // The node may remember an earlier link's counters, which were all below this.
  *link = {.node = contact.node, .key = contact.key, .keys = *keys, .counter = datagrams_};
  return link;
}

}  // namespace harborline::client
