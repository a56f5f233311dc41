// Finds whose a message is, so that one shard gets all of a sender's. It has no I/O, and serves any thread.
#pragma once

#include <mutex>
#include <variant>

#include "roster/bindings.h"
#include "roster/channels.h"
#include "v2x/envelope.h"

namespace harborline::gateway {

// An address or a topic.
using Origin = std::variant<Endpoint, std::string>;

struct SenderKey {
  // An unproven sender names a pseudonym whose certificate has yet to come.
  enum Kind : std::uint8_t { kMember, kPseudonym, kStation, kUnproven };

  Kind kind = kMember;
  std::uint64_t number = 0;  // A member's index, or the id.

  bool is_bound() const { return kind == kMember; }
  bool operator==(const SenderKey&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, SenderKey key) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), key.kind, key.number);
  }
};

struct Parcel {
  std::unique_ptr<const Bytes> bytes;  // The envelope points into them.
  v2x::Envelope envelope;
  SenderKey sender;  // With a seal, only a claim until that is verified.
  Origin origin;
  Instant arrived;
  // These two are by the bindings that it was sorted by.
  std::uint64_t withdrawal = 0;
  std::optional<wire::Signers> signers{};
  std::size_t input = 0;
};

class Sorter {
 public:
  // Without `checks_seals`, a signed message is taken as if it were not.
  Sorter(const roster::GatewayKey& key, bool checks_seals);

  void replace(std::shared_ptr<const roster::Bindings> bindings);
  std::shared_ptr<const roster::Bindings> bindings() const;

  Parcel sort(ByteView bytes, Origin origin, Now now) const;

 private:
  std::optional<std::size_t> member_of(const v2x::Envelope& envelope, const Origin& origin,
                                       const roster::Bindings& pseudonyms, WallTime now) const;

  const roster::GatewayKey& key_;
  roster::Channels channels_;
  bool checks_seals_;
  mutable std::mutex mutex_;
  std::shared_ptr<const roster::Bindings> bindings_ = std::make_shared<roster::Bindings>();
};

}  // namespace harborline::gateway
