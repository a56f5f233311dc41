// The enrolments of a cluster file. They outnumber all else in it and each is seldom needed, so they stay in
// the file's own bytes, behind an index. Only those that a draft changes are held decoded.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/bytes.h"
#include "cluster/enrolment.h"

namespace harborline::cluster {

// Of the value of one field of pb::Cluster::vehicles. It is blank if that is malformed.
Enrolment enrolment_in(ByteView entry);

class Enrolments {
 public:
  // Each of `fields` is a whole field of pb::Cluster::vehicles, within `file`. An earlier file's enrolments
  // only save time. Nothing if one can't be read.
  static std::optional<Enrolments> index(std::shared_ptr<const Bytes> file, std::span<const ByteView> fields,
                                         const Enrolments& earlier);
  // Appends such fields, which keep whatever a later program put in them.
  void append_fields(Bytes& out) const;

  std::size_t size() const { return size_; }
  bool contains(VehicleId vehicle) const { return changed_.contains(vehicle) || place_of(vehicle); }
  std::optional<Enrolment> find(VehicleId vehicle) const;
  // Throws Error if it is not enrolled.
  Enrolment at(VehicleId vehicle) const;
  // Its home had reached this epoch before it had a key, so no loss of an earlier one took a dossier of it.
  // Zero if that is not known.
  Epoch home_epoch(VehicleId vehicle) const;
  // In rising order of id.
  void for_each(const std::function<void(VehicleId, const Enrolment&)>& visit) const;
  // It counts the file's, even those that have changed since.
  float longest_range_m() const;

  // For changing it. A new one is blank.
  Enrolment& operator[](VehicleId vehicle);
  void set_home_epoch(VehicleId changed, Epoch epoch) { home_epochs_[changed] = epoch; }
  void erase(VehicleId vehicle);
  // All that may differ from the file's.
  const std::map<VehicleId, Enrolment>& changed() const { return changed_; }

  bool operator==(const Enrolments& other) const;

 private:
  std::optional<std::size_t> place_of(VehicleId vehicle) const;
  ByteView entry_at(std::size_t place) const;
  // In rising order of id, with the file's entry if it has one, and what that has changed to if it has.
  void merge(const std::function<void(VehicleId, ByteView, const Enrolment*)>& visit) const;

  std::shared_ptr<const Bytes> file_;
  std::vector<VehicleId> ids_;          // Rising.
  std::vector<std::uint32_t> offsets_;  // Of their fields in the file.
  std::size_t size_ = 0;
  float longest_range_m_ = 0;
  std::map<VehicleId, Enrolment> changed_;
  std::map<VehicleId, Epoch> home_epochs_;  // That the file lacks.
};

}  // namespace harborline::cluster
