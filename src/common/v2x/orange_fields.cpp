// The names in Orange's schema, by which those that it lacks are found.
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "records/json_fields.h"
#include "v2x/envelope.h"
#include "v2x/orange.h"

namespace harborline::v2x::orange {
namespace {

constexpr std::size_t kMostNames = 5;
constexpr std::size_t kLongestName = 40;

constexpr const char* kRead =
    "angles animal bicyclist bicyclist_and_light_vru_vehicle cartesian_velocity center_point circular "
    "classification cluster_bounding_box_shape cluster_profiles confidence elliptical group latitude "
    "longitude management_container measurement_delta_time motorcyclist motorcylist object_class "
    "object_dimension_x object_dimension_y object_dimension_z object_id object_perception_quality "
    "orientation orientation_angle originating_vehicle_container pedestrian perceived_object_container "
    "perception_region_confidence perception_region_container perception_region_shape polar_velocity "
    "polygon polygonal position position_confidence_ellipse radial radial_shapes radial_shapes_list "
    "radius range rectangular ref_point_id reference_position reference_time segmentation_info "
    "semi_breadth semi_length semi_major semi_major_axis_length semi_minor_axis_length sensor_id "
    "sensor_id_list sensor_information_container sensor_type shape_reference_point station_id "
    "stationary_horizontal_opening_angle_end stationary_horizontal_opening_angle_start this_msg_no "
    "total_msg_no value vehicle velocity velocity_direction velocity_magnitude vru x_coordinate "
    "x_velocity y_coordinate y_velocity z_angle ";
// A report has no use for these, nor for anything within them. It has none for them in a CPM either.
constexpr const char* kNeedless =
    "acceleration altitude cluster_cardinality_size cluster_id height "
    "lower_triangular_correlation_matrices map_position message_rate_range object_age "
    "originating_rsu_container other perceived_object_ids pitch_angle protocol_version roll_angle "
    "semi_major_orientation semi_minor shadowing_applies trailer_data_set vertical_opening_angle_end "
    "vertical_opening_angle_start x_angle y_angle z_angular_velocity z_coordinate z_velocity ";

using Names = absl::flat_hash_set<std::string>;

// The parser bounds the depth.
void walk(records::JsonElement element, std::set<std::string>& unknown) {  // NOLINT(misc-no-recursion)
  static const Names kReadNames = absl::StrSplit(kRead, ' ', absl::SkipEmpty());
  static const Names kNeedlessNames = absl::StrSplit(kNeedless, ' ', absl::SkipEmpty());
  if (simdjson::dom::array items; element.get(items) == simdjson::SUCCESS) {
    for (const records::JsonElement item : items) walk(item, unknown);
  } else if (simdjson::dom::object members; element.get(members) == simdjson::SUCCESS) {
    for (const auto [key, value] : members) {
      const std::string name = absl::AsciiStrToLower({key.data(), key.size()});
      if (kReadNames.contains(name)) {
        walk(value, unknown);
      } else if (!kNeedlessNames.contains(name) && unknown.size() < kMostNames) {
        unknown.emplace(key.substr(0, kLongestName));
      }
    }
  }
}

}  // namespace

void note_unknown(std::string_view text, std::set<std::string>& names) {
  const auto [body] = records::pick(records::parse_json(text, kMaxMessageBytes), {"message"});
  if (const auto element = body.if_it_is<records::JsonElement>()) walk(*element, names);
}

}  // namespace harborline::v2x::orange
