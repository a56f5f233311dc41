// A second signature on a cluster file's content, which covers a salted hash in place of all that names each
// vehicle. So anyone can drop an erased vehicle's name, and still prove the rest.
#pragma once

#include <optional>
#include <set>

#include "base/format.h"
#include "base/ids.h"
#include "wire/keys.h"

namespace harborline::cluster {

// Earlier programs can't read a file from which a name is dropped.
inline constexpr Format kFormatOfSeals = kFormatOfRows;

struct NameSeal {
  using Salt = std::array<std::uint8_t, 16>;

  // What is signed of one vehicle.
  struct Hashed {
    VehicleId vehicle{};
    std::array<std::uint8_t, 32> hash{};
    bool had_only_defaults = false;

    void fields(auto& io) { io(vehicle, hash, had_only_defaults); }
  };

  wire::Signature signature{};
  // All the salts follow from it, so it goes with the first name that is dropped.
  std::optional<Salt> seed;
  std::vector<Salt> salts;      // Without that, of each vehicle that is still named.
  std::vector<Hashed> dropped;  // Both are in rising order of id.

  void fields(auto& io) { io(signature, seed, salts, dropped); }
};

// Appends the seal.
void seal_names(Bytes& content, const wire::SigningKey& authority);

// These two throw Error if a pack of acts can't be read.
bool is_sealed_by(const wire::PublicKey& authority, ByteView content, const wire::Signature& signature);
// Nothing if it names none of them, or its seal is not good.
std::optional<Bytes> without_names(ByteView content, const std::set<VehicleId>& vehicles,
                                   const wire::PublicKey& authority);

}  // namespace harborline::cluster
