// The enrolled vehicles. The file holds no secret: a vehicle's key is derived from the authority's, its name
// and a count of its rekeyings, so every copy of the directory issues the same credentials.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "cluster/directory.h"
#include "wire/credentials.h"

namespace harborline::cluster {

struct Enrolment {
  std::string name;
  std::string group;  // Empty when the vehicle is alone in its group.
  SensorProfile profile;
  std::uint32_t key_number = 0;  // Rises with each rekeying.

  Identity identity() const { return {vehicle_id(name), group_id(group, name), profile}; }
  bool operator==(const Enrolment&) const = default;
};

// Safe across threads, and across processes that share the directory.
class Registry {
 public:
  explicit Registry(const Directory& directory);

  // Enrols the vehicle with the default sensor profile, unless it is enrolled already, in which case it keeps
  // the group that it has. Returns what is on record.
  Enrolment enrol(std::string_view name, std::string_view group);
  // Records the enrolment, in place of any earlier one of that name.
  void record(const Enrolment& enrolment);
  // Makes all that was recorded survive a power cut.
  void sync() const;

  // These two also see what other processes have enrolled since.
  std::optional<Enrolment> find(VehicleId vehicle);
  // The id in hexadecimal, if the vehicle was enrolled from another copy of the directory.
  std::string name_of(VehicleId vehicle);

  // The text, unless it is enrolled only in another Unicode form. Ids are hashes of bytes, so the form that
  // was enrolled first stands for the others.
  std::string name_as_enrolled(std::string_view name);
  std::string group_as_enrolled(std::string_view group);

 private:
  using Spellings = absl::flat_hash_map<std::string, std::string>;  // By their composed form.

  void read_new_lines();
  void remember(const Enrolment& enrolment);

  std::filesystem::path path_;
  std::mutex mutex_;
  absl::flat_hash_map<VehicleId, Enrolment> vehicles_;
  Spellings names_;
  Spellings groups_;
  std::uint64_t bytes_read_ = 0;
  std::uint64_t lines_read_ = 0;
};

// Makes vehicles' credentials, in memory. Safe across threads.
class Issuer {
 public:
  Issuer(const wire::SigningKey& authority, std::shared_ptr<const Cluster> cluster);

  wire::SecretKey key_of(const Enrolment& enrolment) const;
  // Its seeds are a few active nodes, which differ from vehicle to vehicle.
  wire::Credentials credentials_of(const Enrolment& enrolment) const;

 private:
  wire::SigningKey authority_;
  std::shared_ptr<const Cluster> cluster_;
  std::vector<NodeId> active_nodes_;
};

}  // namespace harborline::cluster
