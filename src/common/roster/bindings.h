// Whose a message is, by the pseudonym certificate that signed it. `harborline bind` writes each gateway a
// file of its own vehicles' bindings, signed by the authority.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "geonet/certificate.h"
#include "roster/gateway_key.h"
#include "wire/messages.h"
#include "wire/signers.h"

namespace harborline::roster {

struct Binding {
  geonet::CertificateId pseudonym{};
  VehicleId vehicle{};
  WallTime expires;

  bool operator==(const Binding&) const = default;
  void fields(auto& io) { io(pseudonym, vehicle, expires); }
};

// A vehicle's number in cluster::Withdrawals.
struct Floor {
  VehicleId vehicle{};
  std::uint64_t number = 0;

  void fields(auto& io) { io(vehicle, number); }
};

struct BindingList {
  wire::PublicKey gateway{};
  std::uint64_t serial = 0;  // A later list has no lower one.
  std::vector<Binding> bindings;
  std::vector<Floor> floors;
  // Of each binding. Without them, the file is of the first format, and its gateway names no signers.
  std::optional<std::vector<wire::PseudonymHash>> hashes{};

  void fields(auto& io) {
    io(gateway, serial, bindings, floors);
    if (wire::has_more(io, hashes.has_value())) io(hashes);
  }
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
  // For the member's certificate.
  std::uint64_t withdrawal_of(std::size_t member) const;
  // Nothing if it is not bound, or these have no hashes.
  std::optional<wire::Signers> signers_of(geonet::CertificateId pseudonym) const;
  std::uint64_t serial() const { return serial_; }
  std::size_t size() const { return bound_.size(); }

 private:
  struct Bound {
    std::size_t member = 0;
    WallTime expires;
    wire::PseudonymHash hash{};
  };

  std::uint64_t serial_ = 0;
  absl::flat_hash_map<geonet::CertificateId, Bound> bound_;
  bool has_hashes_ = false;
  std::vector<std::uint64_t> floors_;  // By member.
};

}  // namespace harborline::roster
