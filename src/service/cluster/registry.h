// The enrolled vehicles. The file holds no secret: a vehicle's key is derived from the authority's, its name
// and its key's number, so every copy of the directory issues the same credentials.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "base/names.h"
#include "cluster/directory.h"
#include "wire/credentials.h"

namespace harborline::cluster {

// Safe across threads, and across processes that share the directory.
class Registry {
 public:
  explicit Registry(const Directory& directory);
  // It adopts the cluster file.
  Registry(const Directory& directory, const Cluster& cluster);

  // Takes in the cluster file's enrolments, erasures and spellings, which outrank the directory's.
  void adopt(const Cluster& cluster);
  // Records the enrolment unless the vehicle is enrolled already, and returns what is on record.
  Enrolment enrol(const Enrolment& enrolment);
  // Records the enrolment, in place of any earlier one of that name. A caller that notes no act for the audit
  // gives the time.
  void record(const Enrolment& enrolment, std::optional<WallTime> unaudited = std::nullopt);
  // Writes spaces over the lines of erased vehicles, so that other processes keep their places in the file.
  void blank_out_erased();
  // Makes all that was recorded survive a power cut.
  void sync() const;

  // These two also see what other processes have enrolled since.
  std::optional<Enrolment> find(VehicleId vehicle);
  // The id in hexadecimal, if the vehicle is not known here.
  std::string name_of(VehicleId vehicle);
  std::map<VehicleId, Enrolment> all();
  // Those that the cluster file lacks.
  std::map<VehicleId, Enrolment> unlisted();
  // When `enrol` took in one of those, which the publication that lists it must note.
  std::optional<WallTime> enrolled_unaudited_at(VehicleId vehicle);

  // Ids are hashes of bytes, so the spelling that was enrolled first stands for those that differ from it in
  // Unicode form or, for a group or make, in letter case.
  std::string name_as_enrolled(std::string_view name);
  std::string group_as_enrolled(std::string_view group);
  std::string make_as_enrolled(std::string_view make);

 private:
  void read_new_lines();
  Enrolment as_spelled(Enrolment enrolment);
  void remember(const Enrolment& enrolment);
  std::optional<Enrolment> known(VehicleId vehicle);

  std::filesystem::path path_;
  std::mutex mutex_;
  Enrolments listed_;
  std::set<VehicleId> erased_;
  bool has_erased_line_ = false;
  absl::flat_hash_map<VehicleId, Enrolment> vehicles_;  // All others, and those recorded since.
  FleetSpellings spellings_;
  absl::flat_hash_map<VehicleId, WallTime> unaudited_;
  std::uint64_t bytes_read_ = 0;
  std::uint64_t lines_read_ = 0;
};

// Makes vehicles' credentials, in memory. Safe across threads.
class Issuer {
 public:
  Issuer(const wire::SigningKey& authority, const std::shared_ptr<const Cluster>& cluster);

  wire::SecretKey key_of(const Enrolment& enrolment) const;
  wire::SecretKey key_of_gateway(const Gateway& gateway) const;
  // A few active nodes, which differ with the number. Throws Error if none resolves.
  std::vector<wire::Contact> seeds_from(std::uint64_t number) const;
  wire::Credentials credentials_of(const Enrolment& enrolment) const;

 private:
  wire::SecretKey key_for(ByteView subject) const;

  wire::SigningKey authority_;
  Layout layout_;
  std::vector<wire::Contact> contacts_;  // Zone by zone, so that every few of them take in each zone.
};

}  // namespace harborline::cluster
