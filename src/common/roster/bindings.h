// Whose a message is, by the pseudonym certificate that signed it. `harborline bind` writes each gateway a
// file of its own vehicles' bindings, signed by the authority.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "geonet/certificate.h"
#include "roster/gateway_key.h"

namespace harborline::roster {

struct Binding {
  geonet::CertificateId pseudonym{};
  VehicleId vehicle{};
  WallTime expires;

  bool operator==(const Binding&) const = default;
  void fields(auto& io) { io(pseudonym, vehicle, expires); }
};

// The last time that the expiry of one of a vehicle's pseudonyms was brought forward.
struct Withdrawal {
  VehicleId vehicle{};
  std::uint64_t number = 0;  // A later one has a higher.

  void fields(auto& io) { io(vehicle, number); }
};

struct BindingList {
  wire::PublicKey gateway{};
  std::uint64_t serial = 0;  // A later list has no lower one.
  std::vector<Binding> bindings;
  std::vector<Withdrawal> withdrawals;

  void fields(auto& io) { io(gateway, serial, bindings, withdrawals); }
};

// Replaces the file whole. It links pseudonyms to vehicles, so its owner alone may read it.
void write_bindings(const std::filesystem::path& path, const BindingList& list,
                    const wire::SigningKey& authority);

// Immutable, so one thread can read a newer file while others use the last.
class Bindings {
 public:
  Bindings() = default;
  // Throws Error, naming the file, unless the authority signed it for this gateway.
  Bindings(const std::filesystem::path& path, const GatewayKey& key);

  // The member's index, for a pseudonym whose signature has been verified. Nothing if it is unbound by then.
  std::optional<std::size_t> by_pseudonym(geonet::CertificateId pseudonym, WallTime now) const;
  // The number of the member's latest withdrawal that these allow for. With none of its pseudonyms, that is
  // any.
  std::uint64_t withdrawal_of(std::size_t member) const;
  std::uint64_t serial() const { return serial_; }
  std::size_t size() const { return bound_.size(); }

 private:
  struct Bound {
    std::size_t member = 0;
    WallTime expires;
  };

  std::uint64_t serial_ = 0;
  absl::flat_hash_map<geonet::CertificateId, Bound> bound_;
  std::vector<std::uint64_t> withdrawals_;  // By member.
};

}  // namespace harborline::roster
