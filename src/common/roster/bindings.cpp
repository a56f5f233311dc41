#include "roster/bindings.h"

#include "base/error.h"
#include "base/file.h"
#include "base/replace_file.h"

namespace harborline::roster {
namespace {

constexpr std::string_view kLabel = "harborline bindings 1";
// About ten million bindings.
constexpr std::size_t kMaxFileBytes = 256 << 20;

struct Envelope {
  std::string label;
  Bytes list;
  wire::Signature signature{};

  void fields(auto& io) { io(label, list, signature); }
};

}  // namespace

void write_bindings(const std::filesystem::path& path, const BindingList& list,
                    const wire::SigningKey& authority) {
  Envelope envelope{std::string(kLabel), encode(list)};
  envelope.signature = authority.sign(kLabel, envelope.list);
  replace_file(path, encode(envelope), Readers::kOwner);
}

Bindings::Bindings(const std::filesystem::path& path, const GatewayKey& key) {
  const std::string text = InputFile(path).read_all(kMaxFileBytes);
  const auto envelope = decode<Envelope>(Bytes(text.begin(), text.end()));
  if (!envelope || envelope->label != kLabel) throw Error("{}: not a whole file of bindings", path.string());
  if (!wire::verify(key.authority, kLabel, envelope->list, envelope->signature))
    throw Error("{}: it is damaged, or another cluster's authority signed it", path.string());
  const auto list = decode<BindingList>(envelope->list);
  if (!list || list->gateway != key.key)
    throw Error("{}: these bindings are for another key than {}'s", path.string(), key.name);

  absl::flat_hash_map<VehicleId, std::size_t> members;
  for (std::size_t index = 0; index < key.members.size(); ++index) members[key.members[index].id()] = index;
  serial_ = list->serial;
  bound_.reserve(list->bindings.size());
  withdrawals_.assign(key.members.size(), UINT64_MAX);
  absl::flat_hash_map<VehicleId, std::uint64_t> latest;
  for (const auto& [vehicle, number] : list->withdrawals) latest[vehicle] = number;
  for (const Binding& binding : list->bindings) {
    // The key's file may be older, and lack a vehicle that was added since.
    const auto member = members.find(binding.vehicle);
    if (member == members.end()) continue;
    bound_[binding.pseudonym] = {member->second, binding.expires};
    withdrawals_[member->second] = latest[binding.vehicle];
  }
}

std::uint64_t Bindings::withdrawal_of(std::size_t member) const {
  return member < withdrawals_.size() ? withdrawals_[member] : UINT64_MAX;
}

std::optional<std::size_t> Bindings::by_pseudonym(geonet::CertificateId pseudonym, WallTime now) const {
  const auto found = bound_.find(pseudonym);
  if (found == bound_.end() || now >= found->second.expires) return std::nullopt;
  return found->second.member;
}

}  // namespace harborline::roster
