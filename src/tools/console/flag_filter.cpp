#include "console/flag_filter.h"

#include <set>

#include "base/error.h"
#include "base/names.h"
#include "cluster/makes.h"

namespace harborline::console {

bool FlagFilter::is_empty() const {
  return !open_only && !held_only && period == Period{} &&
         std::ranges::all_of(fields, [](const auto& field) { return field.second.empty(); });
}

bool FlagFilter::accepts(const Json& flag) const {
  if (!period.has(flag)) return false;
  if (is_segment_exact && flag["segment"] != fields.at("segment")) return false;
  if (open_only && flag["open"] == false) return false;
  if (held_only && flag["last_known"] != "held") return false;
  return std::ranges::all_of(fields, [&](const auto& field) {
    const Json& value = flag[field.first];
    return field.second.empty() ||
           (value.is_string() && folded(value.get_ref<const std::string&>()) == folded(field.second));
  });
}

void FlagFilter::fit_to(const City& city) {
  const std::string& name = fields["segment"];
  const auto is_alike = [&](const Segment& segment) { return folded(segment.name) == folded(name); };
  is_segment_exact = !name.empty() && std::ranges::count_if(city.segments(), is_alike) > 1;
  if (is_segment_exact && !city.segment_named(name))
    throw Error("'{}' may mean several segments, whose names differ in letter case", name);
}

void FlagFilter::require_known(Desk& desk) const {
  std::map<std::string, std::set<std::string>> known{
      {"make", {}}, {"group", {}}, {"segment", {}}, {"region", {}}};
  const auto note = [&](const char* field, std::string_view name) { known[field].insert(folded(name)); };
  note("make", cluster::kDefaultMakeName);
  for (const auto& [vehicle, enrolment] : desk.registry().all()) {
    note("make", enrolment.make);
    note("group", enrolment.group);
  }
  const City city = desk.city();
  for (const Segment& segment : city.segments()) {
    note("segment", segment.name);
    note("region", region_name(segment.region));
  }
  for (const auto& [field, name] : fields) {
    if (!name.empty() && known.contains(field) && !known[field].contains(folded(name)))
      throw Error("the cluster has no {} named '{}'", field, name);
  }
}

Json grouped_by(const std::string& field, Json answer) {
  struct Group {
    std::size_t held = 0;
    std::size_t open = 0;
    std::size_t unknown = 0;
    std::size_t flags = 0;
    std::set<std::string> vehicles;
  };
  std::map<Json, Group> groups;
  for (const Json& flag : answer["flags"]) {
    Group& group = groups[flag[field]];
    group.held += flag["state"] == "held" ? 1 : 0;
    group.open += flag["open"] == true ? 1 : 0;
    group.unknown += flag["state"] == kUnknownState ? 1 : 0;
    ++group.flags;
    group.vehicles.insert(flag["vehicle"].get<std::string>());
  }
  std::vector<Json> rows;
  rows.reserve(groups.size());
  for (const auto& [value, group] : groups) {
    rows.push_back({{field, value},
                    {"held", group.held},
                    {"open", group.open},
                    {"flags", group.flags},
                    {"vehicles", group.vehicles.size()}});
    if (!answer["silent_regions"].empty()) rows.back()[kUnknownState] = group.unknown;
  }
  std::ranges::stable_sort(rows, std::greater{}, [](const Json& row) {
    return std::pair{row["held"].get<std::size_t>(), row["flags"].get<std::size_t>()};
  });
  answer.erase("flags");
  answer["groups"] = rows;
  return answer;
}

}  // namespace harborline::console
