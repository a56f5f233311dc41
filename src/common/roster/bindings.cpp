#include "roster/bindings.h"

#include "base/error.h"
#include "base/file.h"
#include "base/replace_file.h"

namespace harborline::roster {
namespace {

constexpr std::string_view kFirstLabel = "harborline bindings 1";
constexpr std::string_view kLabel = "harborline bindings 2";
// About ten million bindings.
constexpr std::size_t kMaxFileBytes = 384 << 20;

struct Envelope {
  std::string label;
  Bytes list;
  wire::Signature signature{};

  void fields(auto& io) { io(label, list, signature); }
};

}  // namespace

void write_bindings(const std::filesystem::path& path, const BindingList& list,
                    const wire::SigningKey& authority) {
  Envelope envelope{std::string(list.hashes ? kLabel : kFirstLabel), encode(list)};
  envelope.signature = authority.sign(envelope.label, envelope.list);
  replace_file(path, encode(envelope), Readers::kOwner);
}

Bindings::Bindings(const std::filesystem::path& path, const GatewayKey& key) {
  const std::string text = InputFile(path).read_all(kMaxFileBytes);
  const auto envelope = decode<Envelope>(Bytes(text.begin(), text.end()));
  if (!envelope || (envelope->label != kLabel && envelope->label != kFirstLabel))
    throw Error("{}: not a whole file of bindings", path.string());
  if (!wire::verify(key.authority, envelope->label, envelope->list, envelope->signature))
    throw Error("{}: it is damaged, or another cluster's authority signed it", path.string());
  const auto list = decode<BindingList>(envelope->list);
  if (!list || list->gateway != key.key)
    throw Error("{}: these bindings are for another key than {}'s", path.string(), key.name);

  absl::flat_hash_map<VehicleId, std::size_t> members;
  for (std::size_t index = 0; index < key.members.size(); ++index) members[key.members[index].id()] = index;
  serial_ = list->serial;
  bound_.reserve(list->bindings.size());
  has_hashes_ = list->hashes.has_value();
  floors_.assign(key.members.size(), wire::kHasNoPseudonyms);
  absl::flat_hash_map<VehicleId, std::uint64_t> floors;
  for (const auto& [vehicle, number] : list->floors) floors[vehicle] = number;
  for (std::size_t index = 0; index < list->bindings.size(); ++index) {
    const Binding& binding = list->bindings[index];
    // The key's file may be older, and lack a vehicle that was added since.
    const auto member = members.find(binding.vehicle);
    if (member == members.end()) continue;
    bound_[binding.pseudonym] = {member->second, binding.expires,
                                 list->hashes ? list->hashes->at(index) : wire::PseudonymHash{}};
    floors_[member->second] = floors[binding.vehicle];
  }
}

std::uint64_t Bindings::withdrawal_of(std::size_t member) const {
  if (has_hashes_) return wire::kNamesSigners;
  return member < floors_.size() ? floors_[member] : wire::kHasNoPseudonyms;
}

std::optional<wire::Signers> Bindings::signers_of(geonet::CertificateId pseudonym) const {
  const auto found = bound_.find(pseudonym);
  if (!has_hashes_ || found == bound_.end()) return std::nullopt;
  return wire::Signers{floors_[found->second.member], found->second.hash};
}

std::optional<std::size_t> Bindings::by_pseudonym(geonet::CertificateId pseudonym, WallTime now) const {
  const auto found = bound_.find(pseudonym);
  if (found == bound_.end() || now >= found->second.expires) return std::nullopt;
  return found->second.member;
}

}  // namespace harborline::roster
