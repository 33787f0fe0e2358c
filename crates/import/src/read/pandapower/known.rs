//! What the reader uses, and what is known not to bear on load, state, rating or voltage. All else is listed.

pub const TABLES_READ: &str = "bus line trafo trafo3w switch load asymmetric_load motor ward xward shunt ext_grid gen \
    sgen asymmetric_sgen storage protection";
pub const TABLES_HARMLESS: &str = "measurement pwl_cost poly_cost group characteristic bus_geodata line_geodata \
    loadcases substation trafo_characteristic_table shunt_characteristic_table q_capability_curve_table \
    q_capability_characteristic output_writer";
/// Only what these draw or limit matters, whatever their other settings.
pub const TABLES_OFF: &str = "shunt gen sgen asymmetric_sgen storage protection";

pub const NUMBERS: &str = "vn_kv bus element from_bus to_bus hv_bus mv_bus lv_bus length_km r_ohm_per_km x_ohm_per_km \
    c_nf_per_km max_i_ka df parallel sn_mva sn_hv_mva sn_mv_mva sn_lv_mva vn_hv_kv vn_mv_kv vn_lv_kv vk_percent \
    vkr_percent vk_hv_percent vkr_hv_percent vk_lv_percent vkr_lv_percent tap_pos tap_neutral tap_step_percent \
    tap_step_degree tap2_pos tap2_neutral tap2_step_percent tap2_step_degree z_ohm in_ka p_mw q_mvar scaling vm_pu \
    p_a_mw p_b_mw p_c_mw q_a_mvar q_b_mvar q_c_mvar ps_mw qs_mvar pz_mw qz_mvar pn_mech_mw loading_percent \
    efficiency_percent cos_phi max_p_mw min_q_mvar max_q_mvar step pfe_kw i0_percent";
pub const FLAGS: &str = "in_service closed slack oltc tap_phase_shifter tap2_phase_shifter";
pub const TEXTS: &str = "name type et geo tap_side tap2_side tap_changer_type tap2_changer_type";

/// Labels, leakage, angles, and settings for fault studies, optimal flows and loads that vary with voltage.
pub const HARMLESS: &str = "std_type zone subnet voltLvl substation profile phys_type description uuid origin_id \
    origin_class equipment g_us_per_km shift_degree shift_mv_degree shift_lv_degree \
    va_degree vector_group vk_mv_percent vkr_mv_percent tap_min tap_max tap2_min tap2_max autoTap autoTapSide \
    id_characteristic_table min_vm_pu max_vm_pu controllable slack_weight min_p_mw \
    const_z_percent const_i_percent const_z_p_percent const_i_p_percent const_z_q_percent const_i_q_percent \
    s_sc_max_mva s_sc_min_mva rx_max rx_min x0x_max r0x0_max r0_ohm_per_km x0_ohm_per_km c0_nf_per_km g0_us_per_km \
    endtemp_degree alpha q_mm2 vk0_percent vkr0_percent mag0_percent mag0_rx si0_hv_partial cos_phi_n \
    efficiency_n_percent lrc_pu rx sn_a_mva sn_b_mva sn_c_mva";
