#include "gateway/sorter.h"

namespace harborline::gateway {
namespace {

std::optional<std::size_t> signer_of(const geonet::Seal& seal, const roster::Bindings& pseudonyms,
                                     WallTime now) {
  return pseudonyms.by_pseudonym(seal.signer, std::max(now, seal.made));
}

}  // namespace

Sorter::Sorter(const roster::GatewayKey& key, bool checks_seals)
    : key_(key), channels_(key.members), checks_seals_(checks_seals) {}

void Sorter::replace(std::shared_ptr<const roster::Bindings> bindings) {
  const std::lock_guard lock(mutex_);
  bindings_.swap(bindings);
}

std::shared_ptr<const roster::Bindings> Sorter::bindings() const {
  const std::lock_guard lock(mutex_);
  return bindings_;
}

Parcel Sorter::sort(ByteView bytes, Origin origin, Now now) const {
  bytes = bytes.first(std::min(bytes.size(), v2x::kMaxMessageBytes + 1));
  auto kept = std::make_unique<const Bytes>(bytes.begin(), bytes.end());
  const auto pseudonyms = bindings();
  v2x::Envelope envelope =
      v2x::open_envelope(*kept, [&](const v2x::Envelope& reading) -> std::optional<v2x::KnownSender> {
        const auto member = member_of(reading, origin, *pseudonyms, now.wall);
        if (!member) return std::nullopt;
        return v2x::KnownSender{*member, key_.members[*member].outfit.format};
      });
  if (!checks_seals_) envelope.seal.reset();
  const SenderKey sender = envelope.sender ? SenderKey{SenderKey::kMember, *envelope.sender}
                           : envelope.seal ? SenderKey{SenderKey::kPseudonym, raw(envelope.seal->signer)}
                                           : SenderKey{SenderKey::kStation, envelope.station_id};
  const std::uint64_t withdrawal = sender.is_bound() ? pseudonyms->withdrawal_of(sender.number) : 0;
  const bool is_by_pseudonym =
      sender.is_bound() && envelope.seal && signer_of(*envelope.seal, *pseudonyms, now.wall);
  const auto signers = is_by_pseudonym ? pseudonyms->signers_of(envelope.seal->signer) : std::nullopt;
  return {std::move(kept), std::move(envelope), sender, std::move(origin), now.mono, withdrawal, signers};
}

std::optional<std::size_t> Sorter::member_of(const v2x::Envelope& envelope, const Origin& origin,
                                             const roster::Bindings& pseudonyms, WallTime now) const {
  if (envelope.seal && checks_seals_) {
    if (const auto member = signer_of(*envelope.seal, pseudonyms, now)) return member;
  }
  const auto* topic = std::get_if<std::string>(&origin);
  return topic != nullptr ? channels_.by_topic(*topic, envelope.station_id)
                          : channels_.by_address(std::get<Endpoint>(origin), envelope.station_id);
}

}  // namespace harborline::gateway
