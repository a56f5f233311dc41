#include "cluster/name_seal.h"

#include <absl/container/btree_map.h>
#include <sodium.h>

#include "base/error.h"
#include "base/raw_fields.h"
#include "cluster/act_codec.h"
#include "cluster/cluster_file.h"
#include "cluster/revocations.h"
#include "schema/message.h"

namespace harborline::cluster {
namespace {

constexpr std::string_view kPurpose = "cluster file with hashed names";
constexpr std::uint64_t kEnrolmentTag = tag_of_bytes(pb::Cluster::kVehiclesFieldNumber);
constexpr std::uint64_t kActTag = tag_of_bytes(pb::Cluster::kHistoryFieldNumber);
constexpr std::uint64_t kPackTag = tag_of_bytes(pb::Cluster::kPackedActsFieldNumber);
constexpr std::uint64_t kSealTag = tag_of_bytes(pb::Cluster::kNameSealFieldNumber);

template <class Hash>
Hash keyed_hash(ByteView key, ByteView text) {
  Hash hash{};
  crypto_generichash(hash.data(), hash.size(), text.data(), text.size(), key.data(), key.size());
  return hash;
}

// Takes the vehicle's name out, if the act has one and `wanted` says so, and returns whose it was.
std::optional<VehicleId> take_name(pb::Act& entry, const auto& wanted) {
  const Act named = act_in(entry);
  const Act nameless = without_name(named);
  if (nameless == named || !wanted(nameless.nameless.value())) return std::nullopt;
  write_act(nameless, entry);
  return nameless.nameless;
}

// Content, taken apart into what names each vehicle, and the rest. Dropping a name changes nothing else here.
class Parted {
 public:
  explicit Parted(ByteView content) {
    is_sound_ &= for_each_field(content, [this](std::uint64_t tag, ByteView field) { add(tag, field); });
  }

  const std::optional<NameSeal>& seal() const { return seal_; }
  const Bytes& rest() const { return rest_; }

  // Of every vehicle that is still named. Too few salts give too few.
  std::vector<std::pair<NameSeal::Hashed, NameSeal::Salt>> hashes(const NameSeal& seal) const {
    std::vector<std::pair<NameSeal::Hashed, NameSeal::Salt>> all;
    for (const auto& [vehicle, named] : named_) {
      if (!seal.seed && all.size() == seal.salts.size()) break;
      const auto salt =
          seal.seed ? keyed_hash<NameSeal::Salt>(*seal.seed, encode(vehicle)) : seal.salts[all.size()];
      all.push_back(
          {{vehicle, keyed_hash<decltype(NameSeal::Hashed::hash)>(salt, named.text), named.has_only_defaults},
           salt});
    }
    return all;
  }

  // What the authority signs. Nothing if the seal does not fit the content.
  std::optional<Bytes> digest(const NameSeal& seal) const {
    if (!is_sound_ || seal.salts.size() != (seal.seed ? 0 : named_.size())) return std::nullopt;
    std::vector<NameSeal::Hashed> all = seal.dropped;
    for (const auto& [hashed, salt] : hashes(seal)) all.push_back(hashed);
    std::ranges::sort(all, {}, &NameSeal::Hashed::vehicle);
    using Digest = std::array<std::uint8_t, 32>;
    return encode(std::tuple(keyed_hash<Digest>({}, rest_), keyed_hash<Digest>({}, encode(all))));
  }

  bool is_signed_by(const wire::PublicKey& authority) const {
    const auto signed_digest = seal_ ? digest(*seal_) : std::nullopt;
    return seal_ && signed_digest && wire::verify(authority, kPurpose, *signed_digest, seal_->signature);
  }

 private:
  struct Named {
    Bytes text;
    bool has_only_defaults = false;
  };

  void add(std::uint64_t tag, ByteView field) {
    if (tag == kEnrolmentTag) {
      const Enrolment enrolment = enrolment_in(first_value_in(field));
      Named& named = named_[vehicle_id(enrolment.name)];
      named.text.insert(named.text.end(), field.begin(), field.end());
      named.has_only_defaults = enrolment.has_only_defaults();
    } else if (tag == kActTag) {
      auto entry = schema::parse<pb::Act>(first_value_in(field));
      is_sound_ &= entry.has_value();
      if (entry) add(*entry, rest_);
    } else if (tag == kPackTag) {
      pb::Cluster pack = unpacked(first_value_in(field));
      Bytes acts;
      for (pb::Act& entry : *pack.mutable_history()) add(entry, acts);
      append_field(pb::Cluster::kPackedActsFieldNumber, acts, rest_);
    } else if (tag == kSealTag) {
      seal_ = decode<NameSeal>(first_value_in(field));
    } else {
      rest_.insert(rest_.end(), field.begin(), field.end());
    }
  }

  void add(pb::Act& entry, Bytes& rest) {
    const Bytes whole = encode(std::tuple(acts_++, schema::serialize(entry)));
    if ((act_bytes_ += whole.size()) > kMaxJoinedFileBytes) throw Error("its history is too long");
    if (const auto vehicle = take_name(entry, [](VehicleId) { return true; }))
      append_field(pb::Cluster::kHistoryFieldNumber, whole, named_[*vehicle].text);
    append_field(pb::Cluster::kHistoryFieldNumber, schema::serialize(entry), rest);
  }

  absl::btree_map<VehicleId, Named> named_;
  Bytes rest_;
  std::uint64_t acts_ = 0;
  std::size_t act_bytes_ = 0;  // Packs could otherwise fill the memory before any signature is checked.
  std::optional<NameSeal> seal_;
  bool is_sound_ = true;
};

// Without its seal, and without whatever names these.
Bytes content_without(ByteView content, const std::set<VehicleId>& vehicles) {
  const auto is_dropped = [&](VehicleId vehicle) { return vehicles.contains(vehicle); };
  Bytes left;
  for_each_field(content, [&](std::uint64_t tag, ByteView field) {
    if (tag == kActTag) {
      pb::Act entry = schema::parse<pb::Act>(first_value_in(field)).value_or(pb::Act{});
      take_name(entry, is_dropped);
      append_field(pb::Cluster::kHistoryFieldNumber, schema::serialize(entry), left);
    } else if (tag == kPackTag) {
      pb::Cluster pack = unpacked(first_value_in(field));
      for (pb::Act& entry : *pack.mutable_history()) take_name(entry, is_dropped);
      append_field(pb::Cluster::kPackedActsFieldNumber, packed(pack), left);
    } else if (tag != kSealTag &&
               (tag != kEnrolmentTag || !is_dropped(vehicle_id(enrolment_in(first_value_in(field)).name)))) {
      left.insert(left.end(), field.begin(), field.end());
    }
  });
  return left;
}

}  // namespace

void seal_names(Bytes& content, const wire::SigningKey& authority) {
  const Parted parted(content);
  // Each version has salts of its own, so that a later file gives away none that was dropped.
  NameSeal seal{.seed = keyed_hash<NameSeal::Salt>(authority.seed(), parted.rest())};
  seal.signature = authority.sign(kPurpose, parted.digest(seal).value_or(Bytes{}));
  append_field(pb::Cluster::kNameSealFieldNumber, encode(seal), content);
}

bool is_sealed_by(const wire::PublicKey& authority, ByteView content, const wire::Signature& signature) {
  const Parted parted(content);
  const std::optional<NameSeal>& seal = parted.seal();
  return seal && seal->signature == signature && !seal->dropped.empty() && parted.is_signed_by(authority);
}

std::optional<Bytes> without_names(ByteView content, const std::set<VehicleId>& vehicles,
                                   const wire::PublicKey& authority) {
  const Parted parted(content);
  const std::optional<NameSeal>& before = parted.seal();
  if (!before || !parted.is_signed_by(authority)) return std::nullopt;
  NameSeal seal{.signature = before->signature, .dropped = before->dropped};
  for (const auto& [hashed, salt] : parted.hashes(*before))
    vehicles.contains(hashed.vehicle) ? seal.dropped.push_back(hashed) : seal.salts.push_back(salt);
  if (seal.dropped.size() == before->dropped.size()) return std::nullopt;
  std::ranges::sort(seal.dropped, {}, &NameSeal::Hashed::vehicle);
  Bytes left = content_without(content, vehicles);
  append_field(pb::Cluster::kNameSealFieldNumber, encode(seal), left);
  return left;
}

}  // namespace harborline::cluster
