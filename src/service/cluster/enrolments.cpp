#include "cluster/enrolments.h"

#include "base/error.h"
#include "base/raw_fields.h"
#include "cluster/cluster.pb.h"
#include "schema/message.h"

namespace harborline::cluster {
namespace {

void write(const Enrolment& enrolment, pb::Enrolment& entry) {
  entry.set_name(enrolment.name);
  entry.set_group(enrolment.group);
  entry.set_make(enrolment.make);
  entry.set_roadside(enrolment.station == Station::kRoadside);
  entry.set_thinned(enrolment.thinned);
  entry.set_min_range_m(enrolment.profile.min_range_m);
  entry.set_min_fov_deg(enrolment.profile.min_fov_deg);
  entry.set_min_sigma_m(enrolment.profile.min_sigma_m);
  entry.set_max_sigma_m(enrolment.profile.max_sigma_m);
  entry.set_min_confidence(enrolment.profile.min_confidence);
  entry.set_key_number(enrolment.key_number);
}

Enrolment read(const pb::Enrolment& entry) {
  return {.name = entry.name(),
          .group = entry.group(),
          .make = entry.make(),
          .station = entry.roadside() ? Station::kRoadside : Station::kVehicle,
          .thinned = entry.thinned(),
          .profile = {entry.min_range_m(), entry.min_fov_deg(), entry.min_sigma_m(), entry.max_sigma_m(),
                      entry.min_confidence()},
          .key_number = entry.key_number()};
}

pb::Enrolment parsed(ByteView entry) { return schema::parse<pb::Enrolment>(entry).value_or(pb::Enrolment{}); }

}  // namespace

Enrolment enrolment_in(ByteView entry) { return read(parsed(entry)); }

std::optional<Enrolments> Enrolments::index(std::shared_ptr<const Bytes> file,
                                            std::span<const ByteView> fields, const Enrolments& earlier) {
  Enrolments all;
  all.ids_.reserve(fields.size());
  all.offsets_.reserve(fields.size());
  pb::Enrolment message;
  std::size_t next = 0;  // Among the earlier ones, whose ids spare it the hashing of names.
  for (const ByteView field : fields) {
    const ByteView entry = first_value_in(field);
    if (!message.ParseFromArray(entry.data(), static_cast<int>(entry.size()))) return std::nullopt;
    const bool is_known = next < earlier.ids_.size() && std::ranges::equal(entry, earlier.entry_at(next));
    const VehicleId id = is_known ? earlier.ids_[next] : vehicle_id(message.name());
    while (next < earlier.ids_.size() && earlier.ids_[next] <= id) ++next;
    if (!all.ids_.empty() && id <= all.ids_.back()) return std::nullopt;
    all.ids_.push_back(id);
    all.offsets_.push_back(field.data() - file->data());
    all.longest_range_m_ = std::max(all.longest_range_m_, message.min_range_m());
  }
  all.file_ = std::move(file);
  all.size_ = fields.size();
  return all;
}

void Enrolments::append_fields(Bytes& out) const {
  merge([&](VehicleId id, ByteView entry, const Enrolment* changed) {
    if (changed == nullptr) return append_field(pb::Cluster::kVehiclesFieldNumber, entry, out);
    pb::Enrolment message = parsed(entry);
    write(*changed, message);
    if (home_epochs_.contains(id)) message.set_home_epoch(raw(home_epochs_.at(id)));
    append_field(pb::Cluster::kVehiclesFieldNumber, schema::serialize(message), out);
  });
}

std::optional<Enrolment> Enrolments::find(VehicleId vehicle) const {
  if (const auto changed = changed_.find(vehicle); changed != changed_.end()) return changed->second;
  const auto place = place_of(vehicle);
  return place ? std::optional(enrolment_in(entry_at(*place))) : std::nullopt;
}

Enrolment Enrolments::at(VehicleId vehicle) const {
  auto found = find(vehicle);
  if (!found) throw Error("the vehicle {:016x} is not enrolled", raw(vehicle));
  return std::move(*found);
}

Epoch Enrolments::home_epoch(VehicleId vehicle) const {
  const auto place = place_of(vehicle);
  return Epoch{place ? parsed(entry_at(*place)).home_epoch() : 0};
}

void Enrolments::for_each(const std::function<void(VehicleId, const Enrolment&)>& visit) const {
  merge([&](VehicleId id, ByteView entry, const Enrolment* changed) {
    visit(id, changed != nullptr ? *changed : enrolment_in(entry));
  });
}

float Enrolments::longest_range_m() const {
  float longest_m = longest_range_m_;
  for (const auto& [id, enrolment] : changed_) longest_m = std::max(longest_m, enrolment.profile.min_range_m);
  return longest_m;
}

Enrolment& Enrolments::operator[](VehicleId vehicle) {
  size_ += contains(vehicle) ? 0 : 1;
  return changed_.try_emplace(vehicle, find(vehicle).value_or(Enrolment{})).first->second;
}

void Enrolments::erase(VehicleId vehicle) {
  size_ -= contains(vehicle) ? 1 : 0;
  changed_.erase(vehicle);
  if (const auto place = place_of(vehicle)) {
    ids_.erase(ids_.begin() + static_cast<std::ptrdiff_t>(*place));
    offsets_.erase(offsets_.begin() + static_cast<std::ptrdiff_t>(*place));
  }
}

bool Enrolments::operator==(const Enrolments& other) const {
  bool is_same = size() == other.size();
  for_each([&](VehicleId id, const Enrolment& own) { is_same = is_same && other.find(id) == own; });
  return is_same;
}

std::optional<std::size_t> Enrolments::place_of(VehicleId vehicle) const {
  const auto found = std::ranges::lower_bound(ids_, vehicle);
  if (found == ids_.end() || *found != vehicle) return std::nullopt;
  return found - ids_.begin();
}

ByteView Enrolments::entry_at(std::size_t place) const {
  return first_value_in(ByteView(*file_).subspan(offsets_[place]));
}

void Enrolments::merge(const std::function<void(VehicleId, ByteView, const Enrolment*)>& visit) const {
  std::size_t place = 0;
  for (const auto& [id, changed] : changed_) {
    for (; place < ids_.size() && ids_[place] < id; ++place) visit(ids_[place], entry_at(place), nullptr);
    visit(id, place < ids_.size() && ids_[place] == id ? entry_at(place++) : ByteView{}, &changed);
  }
  for (; place < ids_.size(); ++place) visit(ids_[place], entry_at(place), nullptr);
}

}  // namespace harborline::cluster
